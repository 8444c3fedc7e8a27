package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheLatestCopyOfAnArchiveEndsTheWaitForIt(t *testing.T) {
	rebuilt := &Header{FormerArchiveId: 1, FormerArchiveGeneration: &ArchiveGeneration{Number: 5}}
	rebuiltByRelease03 := &Header{FormerArchiveId: 1}
	adopted := &Header{Archive: &ArchiveState{ArchiveId: 1, Generation: &ArchiveGeneration{Number: 5}}}
	for name, test := range map[string]struct {
		header     *Header
		attached   ArchiveIdentity
		expectedID uint64
	}{
		"the same generation":                 {rebuilt, ArchiveIdentity{ID: 1, Generation: 5, IsConfigured: true}, 0},
		"a move that the peer has missed":     {rebuilt, ArchiveIdentity{ID: 1, Generation: 6}, 0},
		"an abandoned location":               {rebuilt, ArchiveIdentity{ID: 1, Generation: 4}, 1},
		"another archive":                     {rebuilt, ArchiveIdentity{ID: 2, Generation: 6}, 1},
		"no generation, by the configuration": {rebuiltByRelease03, ArchiveIdentity{ID: 1, IsConfigured: true}, 1},
		"no generation, by an operator":       {rebuiltByRelease03, ArchiveIdentity{ID: 1}, 0},
		"a site map without the attachment":   {adopted, ArchiveIdentity{}, 1},
		"a site map from before the move":     {adopted, ArchiveIdentity{ID: 1, Generation: 4}, 1},
		"a replacement":                       {adopted, ArchiveIdentity{ID: 2}, 0},
		"an empty group":                      {nil, ArchiveIdentity{}, 0},
	} {
		require.Equal(t, test.expectedID, test.header.FindAwaitedArchiveID(test.attached), name)
	}
}

func TestPeerKeepsTheLatestGenerationOfAnArchive(t *testing.T) {
	header := &Header{PeerArchiveId: 1, PeerArchiveGeneration: &ArchiveGeneration{Number: 5}}
	require.False(t, header.isNewPeerArchive(ArchiveIdentity{ID: 1, Generation: 4}))
	require.False(t, header.isNewPeerArchive(ArchiveIdentity{ID: 1, Generation: 5}))
	require.True(t, header.isNewPeerArchive(ArchiveIdentity{ID: 1, Generation: 6}))
	require.True(t, header.isNewPeerArchive(ArchiveIdentity{ID: 2, Generation: 4}))
}
