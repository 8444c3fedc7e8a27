package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/clusterversion"
	"serafin.example/store/internal/ids"
	"serafin.example/store/test/knownbug"
)

// maxEventOffset exceeds the number of events that a sitePair needs for one call.
const maxEventOffset = 64

// raceMergeWithRepeat restores an unacknowledged create of site a, and repeats its request at repeatSite. The merge starts
// eventOffset events after the repeat, or before it if eventOffset is negative. It returns each site's count of envelopes for the key.
func raceMergeWithRepeat(t *testing.T, version clusterversion.Version, repeatSite ids.Site, eventOffset int) (envelopeCounts [2]int) {
	source, _ := newMemoryPair()
	restored := source.getFirstEnvelope()
	pair := newSitePairAtVersion(t, version)
	pair.storesAllRows = true
	// This create gives both sites a lease.
	pair.submitCall(ids.SiteA, encodeWriteCall(newLifecycleAppend(1, 0)))
	for _, group := range pair.groups {
		for _, replica := range group.replicas {
			replica.machine.advanceIDEpoch()
		}
	}
	repeat, key := newCreateCall(repeatSite)
	merge := cloneMessage(repeat)
	merge.Operations.Operations = []*Operation{{
		Kind: OperationKind_OPERATION_KIND_MERGE, EnvelopeKey: restored.key[:],
		MergeRequest: &MergeRequest{Action: MergeAction_MERGE_ACTION_EXTEND, Steps: getEncodedSteps(restored.steps), IsCreateUnacknowledged: true},
	}}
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
			postCall(repeatSite, repeat)
		}
		if tick == eventOffset {
			postCall(ids.SiteA, merge)
		}
		if len(pair.events) > 0 {
			event := pair.events[0]
			pair.events = pair.events[1:]
			event()
		}
	}
	pair.runEvents()
	require.Equal(t, 2, replyCount)
	for site, group := range pair.groups {
		envelopeCounts[site] = len(group.replicas[0].machine.histories.listCreated(key))
	}
	return envelopeCounts
}

// findDuplicateOffsets returns each eventOffset of raceMergeWithRepeat that does not leave one envelope at each site.
func findDuplicateOffsets(t *testing.T, version clusterversion.Version, repeatSite ids.Site) (eventOffsets []int) {
	for eventOffset := -maxEventOffset; eventOffset <= maxEventOffset; eventOffset++ {
		if raceMergeWithRepeat(t, version, repeatSite, eventOffset) != [2]int{1, 1} {
			eventOffsets = append(eventOffsets, eventOffset)
		}
	}
	return eventOffsets
}

func TestMergeThatRacesARepeatAtTheHomeMakesOneEnvelope(t *testing.T) {
	require.Empty(t, findDuplicateOffsets(t, clusterversion.FinalRules, ids.SiteA))
	require.NotEmpty(t, findDuplicateOffsets(t, clusterversion.RevisedRules, ids.SiteA), "replicas of the earlier release restore the create")
}

func TestMergeThatRacesARepeatAtTheOtherSiteMakesOneEnvelope(t *testing.T) {
	knownbug.ExpectFailure(t, "EE1")
	require.Empty(t, findDuplicateOffsets(t, clusterversion.Current, ids.SiteB))
}
