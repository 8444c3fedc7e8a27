package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

// maxEventOffset exceeds the number of events that a sitePair needs for one call.
const maxEventOffset = 64

// mergeRace describes an unacknowledged create of origin, whose request the client repeats at repeatSite.
type mergeRace struct {
	origin, repeatSite ids.Site
	// reportsAttempt means that the repeat names the attempt at origin.
	reportsAttempt bool
}

// newCreateMergeCall returns the merge of an unacknowledged create that newCreateCall(origin) has made.
func newCreateMergeCall(t *testing.T, origin ids.Site) *Call {
	source := newSitePair(t)
	source.storesAllRows = true
	call, key := newCreateCall(origin)
	source.submitCall(origin, mustEncode(call))
	histories := source.groups[origin].replicas[0].machine.histories
	restored := histories.getHistory(histories.listCreated(key)[0].key)
	call.Operations.Operations = []*Operation{{
		Kind: OperationKind_OPERATION_KIND_MERGE, EnvelopeKey: restored.key[:],
		MergeRequest: &MergeRequest{Action: MergeAction_MERGE_ACTION_EXTEND, Steps: getEncodedSteps(restored.steps), IsCreateUnacknowledged: true},
	}}
	return call
}

// raceMergeWithRepeat restores the create of race, and repeats its request. The merge starts
// eventOffset events after the repeat, or before it if eventOffset is negative. It returns each site's count of envelopes for the key.
func raceMergeWithRepeat(t *testing.T, race mergeRace, eventOffset int) (envelopeCounts [2]int) {
	original, key := newCreateCall(race.origin)
	merge := newCreateMergeCall(t, race.origin)
	pair := newSitePair(t)
	pair.storesAllRows = true
	for _, group := range pair.groups {
		group.frozenTime = time.Now()
	}
	// This create gives both sites a lease.
	pair.submitCall(ids.SiteA, encodeWriteCall(newLifecycleAppend(1, 0)))
	for _, group := range pair.groups {
		for _, replica := range group.replicas {
			replica.machine.advanceIDEpoch()
		}
	}
	repeat, _ := newCreateCall(race.repeatSite)
	if race.reportsAttempt {
		repeat = original
	}
	replyCount := 0
	postCall := func(site ids.Site, call *Call) {
		group := pair.groups[site]
		group.postEvent(func() {
			group.replicas[0].HandleCall(call, false, func(reply *Reply) {
				require.NoError(t, reply.Results[0].GetError())
				replyCount++
			})
		})
	}
	for tick := -maxEventOffset; tick <= maxEventOffset; tick++ {
		if tick == 0 {
			postCall(race.repeatSite, repeat)
		}
		if tick == eventOffset {
			postCall(race.origin, merge)
		}
		if len(pair.events) > 0 {
			event := pair.events[0]
			pair.events = pair.events[1:]
			event()
		}
	}
	pair.runEvents()
	// A sitePair has no timers that resume parked operations.
	for retry := 0; retry < 5 && replyCount < 2; retry++ {
		for _, group := range pair.groups {
			group.frozenTime = group.frozenTime.Add(retryDelay)
			group.postEvent(func() {})
		}
		pair.runEvents()
	}
	require.Equal(t, 2, replyCount)
	for site, group := range pair.groups {
		envelopeCounts[site] = len(group.replicas[0].machine.histories.listCreated(key))
	}
	return envelopeCounts
}

// findDuplicateOffsets returns each eventOffset of raceMergeWithRepeat that does not leave one envelope at each site.
func findDuplicateOffsets(t *testing.T, race mergeRace) (eventOffsets []int) {
	for eventOffset := -maxEventOffset; eventOffset <= maxEventOffset; eventOffset++ {
		if raceMergeWithRepeat(t, race, eventOffset) != [2]int{1, 1} {
			eventOffsets = append(eventOffsets, eventOffset)
		}
	}
	return eventOffsets
}

func TestMergeThatRacesARepeatAtTheHomeMakesOneEnvelope(t *testing.T) {
	require.Empty(t, findDuplicateOffsets(t, mergeRace{}))
}

func TestMergeThatRacesARepeatAtTheOtherSiteMakesOneEnvelope(t *testing.T) {
	for origin, repeatSite := range map[ids.Site]ids.Site{ids.SiteA: ids.SiteB, ids.SiteB: ids.SiteA} {
		for _, reportsAttempt := range []bool{false, true} {
			t.Run(fmt.Sprintf("origin=%s,reportsAttempt=%t", origin, reportsAttempt), func(t *testing.T) {
				require.Empty(t, findDuplicateOffsets(t, mergeRace{origin, repeatSite, reportsAttempt}))
			})
		}
	}
}
