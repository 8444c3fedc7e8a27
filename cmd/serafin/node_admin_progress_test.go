package main

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
)

func TestConfirmedDecommissionNamesTheOtherDownNodesOnce(t *testing.T) {
	var stderr strings.Builder
	command := &cobra.Command{}
	command.SetOut(io.Discard)
	command.SetErr(&stderr)
	printProgress := (&nodeFlags{}).newProgressPrinter(command)
	a6, a7 := ids.NewNodeID(ids.SiteA, 6), ids.NewNodeID(ids.SiteA, 7)
	printProgress(admin.DecommissionProgress{Node: a6, DownNodes: []ids.NodeID{a6}, AreFilesGivenUp: true})
	require.NotContains(t, stderr.String(), "can also wait")
	for fileGroupCount := range 2 {
		printProgress(admin.DecommissionProgress{Node: a6, DownNodes: []ids.NodeID{a6, a7}, AreFilesGivenUp: true, FileGroupCount: fileGroupCount})
	}
	require.Equal(t, 1, strings.Count(stderr.String(), "node a6 can also wait for nodes [a7]"), stderr.String())
}
