package blob

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/test/knownbug"
)

// A late transfer can replace the pack, which discards the result of the earlier check.
func TestRequestBeyondItsBudgetFindsRecentDamage(t *testing.T) {
	knownbug.AllowFailure(t, "K15", "an earlier check hides the damage")
	c := newTestCluster(t, 3)
	node, file := c.getNode(ids.SiteA, 1), c.newFile(largeSize)
	c.uploadToOneSite(node, file)
	c.corruptSilently(ids.SiteA, file)
	// The request has spent a second on the envelope's other files.
	_, err := node.Local.verifyLocal(file.Key, time.Now().Add(-time.Second))
	require.Error(t, err, "an earlier check hides the damage")
}
