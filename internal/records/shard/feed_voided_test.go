package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/test/knownbug"
)

// isSkippedAfterVoiding reads a page with a cursor at position 20 and time 100, at a site that has voided positions 10, 20 and 30.
// It reports whether the page skips the restored step of originalPosition.
func isSkippedAfterVoiding(originalPosition uint64, stepTime int64, ranges ...*FeedRange) bool {
	site, _ := newMemoryPair()
	for _, position := range []uint64{10, 20, 30} {
		site.batch.Set(makeVoidedPositionKey(ids.Tenant{}, ids.SiteA, position), []byte{1})
	}
	request := &FeedRequest{AfterPositions: []uint64{20, 0}, AfterTimes: []int64{100, 0}}
	pager := &feedPager{
		feedServer: &feedServer{leadership: &leadership{machine: site.machine}}, request: request, positions: [2]uint64(request.AfterPositions), ranges: &FeedRanges{Ranges: ranges},
	}
	pager.recordVoidedRange(ids.SiteA)
	return pager.hasDeliveredVoidedStep(&FeedRow{OriginalPosition: originalPosition, TimeUnixMicro: stepTime})
}

func TestVoidedStepIsSkippedOnlyIfTheCursorHasDeliveredIt(t *testing.T) {
	require.True(t, isSkippedAfterVoiding(10, 100), "a delivered step")
	require.False(t, isSkippedAfterVoiding(30, 100), "a step after the cursor")
	require.False(t, isSkippedAfterVoiding(15, 100), "a position that is not recorded as voided")
	require.False(t, isSkippedAfterVoiding(10, 101), "a step that is newer than the cursor's last event")
	require.False(t, isSkippedAfterVoiding(10, 100, &FeedRange{Kind: FeedRangeKind_FEED_RANGE_KIND_DEFERRED, FirstPosition: 5, LastPosition: 15}), "a deferred step")
	require.False(t, isSkippedAfterVoiding(10, 100, &FeedRange{Kind: FeedRangeKind_FEED_RANGE_KIND_VOIDED, FirstPosition: 10, LastPosition: 10}), "a position passed after its voiding")
}

// The cursor has passed position 10 after a first Takeover, and delivered position 20. A second one voids 20 and 30.
func TestStepThatASecondDoubtfulTakeoverSkipsIsDeliveredOnce(t *testing.T) {
	knownbug.ExpectFailure(t, "QX1", "the step arrives twice")
	require.True(t, isSkippedAfterVoiding(20, 100, &FeedRange{Kind: FeedRangeKind_FEED_RANGE_KIND_VOIDED, FirstPosition: 10, LastPosition: 10}), "the step arrives twice")
}

func TestLostRangeSkipsNoStepWhosePositionWasPassedAfterItsVoiding(t *testing.T) {
	lost := &FeedRange{Kind: FeedRangeKind_FEED_RANGE_KIND_LOST, FirstPosition: 5, LastPosition: 20}
	voided := &FeedRange{Kind: FeedRangeKind_FEED_RANGE_KIND_VOIDED, FirstPosition: 10, LastPosition: 10}
	site, _ := newMemoryPair()
	pager := &feedPager{feedServer: &feedServer{leadership: &leadership{machine: site.machine}}, ranges: &FeedRanges{Ranges: []*FeedRange{lost, voided}}}
	for position, isSkipExpected := range map[uint64]bool{10: false, 11: true} {
		row := &FeedRow{Type: envelope.StepType_STEP_TYPE_VIEW, EnvelopeSuffix: make([]byte, len(ids.EnvelopeKey{})-len(ids.Tenant{})), OriginalPosition: position}
		isPossible, isCertain := pager.findEarlierDelivery(&FeedEvent{Row: row})
		require.True(t, isPossible, "the step of position %d is delivered again without an error", position)
		require.Equal(t, isSkipExpected, isCertain, "position %d", position)
	}
}
