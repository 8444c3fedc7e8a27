package blob

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
)

func TestStoreLossEndsOnlyWithACompleteSource(t *testing.T) {
	getNode := func(site ids.Site, number uint16) uint32 { return uint32(ids.NewNodeID(site, number)) }
	a1, a2, b1, b2 := getNode(ids.SiteA, 1), getNode(ids.SiteA, 2), getNode(ids.SiteB, 1), getNode(ids.SiteB, 2)
	isComplete := func(tracker *sourceTracker, members, absentNodes, storeLossNodes []uint32) bool {
		var presentNodes []ids.NodeID
		for _, node := range members {
			if !slices.Contains(absentNodes, node) {
				presentNodes = append(presentNodes, ids.NodeID(node))
			}
		}
		return tracker.hasCompleteSource(presentNodes, siteGaps{absentNodes, storeLossNodes})
	}
	members := []uint32{a1, a2, b1, b2}
	require.True(t, isComplete(new(sourceTracker), members, nil, members), "no node is absent")
	require.True(t, isComplete(new(sourceTracker), members, []uint32{a1, b1}, []uint32{b2}), "site a lacks one node")
	require.False(t, isComplete(new(sourceTracker), members, []uint32{a1, a2}, []uint32{b1, b2}), "site a lacks two nodes")

	tracker, storeLossNodes := new(sourceTracker), []uint32{a2, b2}
	require.False(t, isComplete(tracker, members, []uint32{a1, b1}, storeLossNodes), "each site lacks a node and a store")
	require.False(t, isComplete(tracker, members[1:], []uint32{b1}, storeLossNodes), "a1 was given up")
	require.True(t, isComplete(tracker, members[1:], nil, storeLossNodes), "b1 has returned")
}

func TestSiteWithoutAWriteQuorumOfStoresGivesNoFileEvidence(t *testing.T) {
	files := &placement.Files{Groups: []placement.FileGroup{{Nodes: []ids.NodeID{1, 2, 3}}}}
	for name, test := range map[string]struct {
		gaps       siteGaps
		isExpected bool
	}{
		"one absent node":                  {siteGaps{absentNodes: []uint32{1}}, false},
		"one store loss":                   {siteGaps{storeLossNodes: []uint32{2}}, false},
		"an absent node and a store loss":  {siteGaps{[]uint32{1}, []uint32{2}}, true},
		"two absent members of a group":    {siteGaps{absentNodes: []uint32{1, 2}}, true},
		"a second absent node in no group": {siteGaps{absentNodes: []uint32{1, 4}}, false},
	} {
		tokens := placement.FileTokens{3: 3}
		test.gaps.invalidateTokens(tokens, files)
		require.Equal(t, test.isExpected, tokens.MayHaveLostFiles(), name)
	}
}

func TestStoreLossMarkerIsKeptOnlyByANodeThatReceivesWrites(t *testing.T) {
	const self ids.NodeID = 4
	withoutSelf, withSelf := []ids.NodeID{1, 2, 3}, []ids.NodeID{1, 2, self}
	joining := placement.FileGroup{Nodes: withoutSelf, Next: withSelf}
	for name, test := range map[string]struct {
		groups     []placement.FileGroup
		isExpected bool
	}{
		"in no group":         {[]placement.FileGroup{{Nodes: withoutSelf}}, false},
		"joining":             {[]placement.FileGroup{joining}, false},
		"joining and replica": {[]placement.FileGroup{joining, {Nodes: withSelf}}, true},
		"staying in a move":   {[]placement.FileGroup{{Nodes: withSelf, Next: []ids.NodeID{1, 3, self}}}, true},
		"former member":       {[]placement.FileGroup{{Nodes: withoutSelf, Next: withSelf, Former: []ids.NodeID{self}, IsSwitched: true}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			markerPath := filepath.Join(t.TempDir(), "marker")
			require.NoError(t, os.WriteFile(markerPath, nil, 0o600))
			options := Options{StoreLossPath: markerPath, GetPlacement: func() *placement.Files { return &placement.Files{Groups: test.groups} }}
			coverage := newCoverage(&Service{environment: &environment{self: self, options: options}})
			require.NoError(t, coverage.loadStoreLoss())
			require.Equal(t, test.isExpected, coverage.hasStoreLoss.Load())
			_, err := os.Stat(markerPath)
			require.Equal(t, test.isExpected, err == nil)
		})
	}
}
