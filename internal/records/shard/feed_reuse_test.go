package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

// readEventOfLostLog returns the third event of a log whose clock is one hour ahead from position 2 on.
func readEventOfLostLog() *FeedEvent {
	original, _ := newMemoryPair()
	for envelopeNumber := 1; envelopeNumber <= 2; envelopeNumber++ {
		create := newLifecycleCommand(envelopeNumber, 0)
		create.TimeUnixMicro = time.Hour.Microseconds()
		original.commitCommand(create)
	}
	return original.readEvents(ids.SiteA)[2]
}

func TestCursorIsLostIfAnEarlierTimeReusesItsPosition(t *testing.T) {
	seen := readEventOfLostLog()
	for name, reusingCommand := range map[string]*Command{
		"row":    newLifecycleCommand(4, 0),
		"marker": {Transition: &Transition{MarkerKind: crosssite.MarkerKind_MARKER_KIND_DETACH}},
	} {
		a, b := newMemoryPair()
		a.commitCommand(newLifecycleCommand(3, 0))
		a.commitCommand(reusingCommand)
		require.Equal(t, seen.Position, a.header.Protocol.LogPosition)
		b.ingestLog(a)
		for _, site := range []*memoryMachine{a, b} {
			require.True(t, site.isCursorLost(seen), name)
			rounded := site.readEvents(ids.SiteA)[1]
			rounded.Row.TimeUnixMicro += CursorTimeUnit - 1
			require.False(t, site.isCursorLost(rounded), name)
		}
	}
}

func TestCursorAtALostRowStaysValidAfterAReseeding(t *testing.T) {
	_, survivor := newMemoryPair()
	survivor.commitCommand(&Command{Reseed: &Reseed{}})
	seen := readEventOfLostLog()
	require.Greater(t, survivor.header.Protocol.MirrorFloor, seen.Position)
	require.False(t, survivor.isCursorLost(seen))
}
