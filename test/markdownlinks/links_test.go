package markdownlinks

import (
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestRepositoryHasNoDeadLink(t *testing.T) {
	deadLinks, err := FindDeadLinks(os.DirFS("../.."), "bin")
	require.NoError(t, err)
	if len(deadLinks) > 0 {
		t.Errorf("dead links:\n%s", strings.Join(deadLinks, "\n"))
	}
}

func TestMissingFilesAndAnchorsAreFound(t *testing.T) {
	deadLinks, err := FindDeadLinks(fstest.MapFS{
		"README.md": {Data: []byte("# Top\n\n[a](docs/page.md#flags-of-serafin-init) [b](docs/page.md#limits-1) [c](docs) [d](#top) [e](https://example.com/x)\n" +
			"`[code](absent.md)`\n\n| Table |\n| --- |\n| [f](docs/page.md#comment) |\n\n![g](absent.svg) [h](../outside.md) [i](#limits)\n")},
		"docs/page.md":   {Data: []byte("## Flags of `serafin init`\n## Limits\n## Limits\n```sh\n# comment\n```\n[j](../README.md#top)\n")},
		"bin/ignored.md": {Data: []byte("[k](absent.md)")},
	}, "bin")
	require.NoError(t, err)
	require.Equal(t, []string{"README.md: docs/page.md#comment", "README.md: absent.svg", "README.md: ../outside.md", "README.md: #limits"}, deadLinks)
}
