package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestRestoredStepIsSkippedOnlyWithProofOfItsDelivery(t *testing.T) {
	source, _ := newMemoryPair()
	source.commitCommand(newLifecycleCommand(0, 1))
	chain := source.getFirstEnvelope()
	findDelivery := func(committedVersion uint32, lastPosition uint64, age int64) [2]bool {
		a, _ := newMemoryPair()
		a.commitMerge(&MergeRequest{Action: MergeAction_MERGE_ACTION_EXTEND, Steps: getEncodedSteps(chain.steps), CommittedVersion: committedVersion})
		restored := a.readEvents(ids.SiteA)[1]
		lost := &FeedRange{Kind: FeedRangeKind_FEED_RANGE_KIND_LOST, FirstPosition: 1, LastPosition: lastPosition, LastTimeUnixMicro: restored.Row.TimeUnixMicro + age}
		pager := &feedPager{
			feedServer: &feedServer{leadership: &leadership{machine: a.machine}}, tenant: chain.key.GetTenant(), ranges: &FeedRanges{Ranges: []*FeedRange{lost}},
		}
		isPossible, isCertain := pager.findEarlierDelivery(restored)
		return [2]bool{isPossible, isCertain}
	}
	require.Equal(t, [2]bool{true, true}, findDelivery(2, 9, 10*CursorTimeUnit), "a committed step")
	require.Equal(t, [2]bool{true, true}, findDelivery(1, 2, 0), "the cursor's last event")
	require.Equal(t, [2]bool{true, false}, findDelivery(1, 9, 10*CursorTimeUnit), "an entry that a later leader may have overwritten")
	require.Equal(t, [2]bool{false, false}, findDelivery(2, 1, 0), "a step after the cursor")
}
