package sitemap

import (
	"fmt"
	"strings"
	"testing"
)

func TestEmptyNodeNamesTheNodeThatMustBootstrap(t *testing.T) {
	site := startHealthySite(t, 3)
	site.hasOpenGrant.Store(true)
	site.unmountDisks(1, 2, 3)
	expected := fmt.Sprintf("node %s has not bootstrapped the site", site.nodes[1].manager.self)
	site.waitUntil(func() error {
		if actual := site.nodes[2].manager.GetAdmissionWait(); !strings.Contains(actual, expected) {
			return fmt.Errorf("GetAdmissionWait returned %q, expected it to contain %q", actual, expected)
		}
		return nil
	})
}
