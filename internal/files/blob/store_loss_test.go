package blob

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
)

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
			options := Options{FS: vfs.Default, StoreLossPath: markerPath, GetPlacement: func() *placement.Files { return &placement.Files{Groups: test.groups} }}
			coverage := newCoverage(&Service{environment: &environment{self: self, options: options}})
			require.NoError(t, coverage.loadStoreLoss())
			require.Equal(t, test.isExpected, coverage.hasStoreLoss.Load())
			_, err := os.Stat(markerPath)
			require.Equal(t, test.isExpected, err == nil)
		})
	}
}
