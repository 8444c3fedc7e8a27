package buildinfo

import (
	"os"
	"regexp"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSourceVersionNamesTheReleaseAndTheCommit(t *testing.T) {
	revision := debug.BuildSetting{Key: "vcs.revision", Value: "0123abcdef0123abcdef"}
	require.Equal(t, releaseNumber+"+source", formatSourceVersion(nil))
	require.Equal(t, releaseNumber+"+0123abcd", formatSourceVersion([]debug.BuildSetting{revision, {Key: "vcs.modified", Value: "false"}}))
	require.Equal(t, releaseNumber+"+0123abcd.dirty", formatSourceVersion([]debug.BuildSetting{revision, {Key: "vcs.modified", Value: "true"}}))
}

func TestChangelogBeginsWithThisRelease(t *testing.T) {
	changelog, err := os.ReadFile("../../../CHANGELOG.md")
	require.NoError(t, err)
	require.Equal(t, "## "+releaseNumber, string(regexp.MustCompile(`(?m)^## .*`).Find(changelog)))
}
