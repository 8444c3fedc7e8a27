package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/test/knownbug"
)

// prefixDenial repeats the key layout of package shard.
const prefixDenial = 'n'

func (s *site) hasDenial(key ids.CreateKey) bool {
	return len(s.getView().storage.Get(append([]byte{prefixDenial}, key[:]...))) > 0
}

// cutPoint is the stage of site a's lookup at which the link is cut.
type cutPoint int

const (
	cutBeforeLookup cutPoint = iota
	cutBeforeReply
	cutAfterReply
)

// repeatRowInCut sends site a a row of a bulk send whose row 0 is from site b, and cuts the link at point. It returns the
// results of a repeat at each site during the cut, and requires one envelope after the cut.
func (w scriptedWorld) repeatRowInCut(t *testing.T, point cutPoint) (resultAtA, resultAtB *shard.Result) {
	siteA, siteB := w.sites[ids.SiteA], w.sites[ids.SiteB]
	row := w.workload.newCreateWithoutFiles()
	row.request.IdempotencyKey, row.request.IsBulk = "key", true
	createKey, logPosition := row.key.GetCreateKey(), siteA.getView().header.Protocol.LogPosition
	w.startCreate(siteA, row, ids.SiteB)
	// A simulated cut does not drop the messages in transit, so it begins earlier in the direction that is to lose one.
	if point == cutBeforeReply {
		siteB.cutEndTime = w.now + time.Hour
	}
	for deadline := w.now + operationTimeout; point != cutBeforeLookup && !siteB.hasDenial(createKey); w.advanceTime(time.Millisecond) {
		require.Less(t, w.now, deadline, "site b has not denied the key")
	}
	if point == cutAfterReply {
		siteA.cutEndTime = w.now + time.Hour
		siteA.waitForProtocol("create", func(s *crosssite.State) bool { return s.LogPosition > logPosition })
	}
	cutLink(siteA, time.Hour)
	w.advanceTime(2 * operationTimeout)
	require.True(t, siteA.hasDenial(createKey), "denial at site a")
	require.Equal(t, point != cutBeforeLookup, siteB.hasDenial(createKey), "denial at site b")
	resultAtA = w.awaitResult(w.startCreate(siteA, row, ids.SiteB))
	resultAtB = w.awaitResult(w.startCreate(siteB, row, ids.SiteB))

	cutLink(siteA, 0)
	w.awaitConvergence()
	var keys []ids.EnvelopeKey
	for _, target := range w.sites {
		result := w.awaitResult(w.startCreate(target, row, ids.SiteB))
		require.NotNil(t, result.Receipt, "the result at site %s after the cut is %v", target.id, result)
		keys = append(keys, result.Receipt.GetEnvelopeKey(row.key))
	}
	require.Equal(t, keys[0], keys[1])
	_, hasDuplicate := siteA.getView().findDuplicate(keys[0])
	require.False(t, hasDuplicate)
	return resultAtA, resultAtB
}

func TestRowIsAcceptedInACutThatDropsTheDenialReply(t *testing.T) {
	knownbug.ExpectFailure(t, "TW3", "key_in_doubt")
	runScript(t, func(t *testing.T, w scriptedWorld) {
		resultAtA, resultAtB := w.repeatRowInCut(t, cutBeforeReply)
		require.True(t, resultAtA.Receipt != nil || resultAtB.Receipt != nil, "site a answers %v, and site b answers %v", resultAtA, resultAtB)
	})
}

func TestRowIsAcceptedAtOneSiteInACutThatDropsNoDenialReply(t *testing.T) {
	for name, point := range map[string]cutPoint{"before the lookup": cutBeforeLookup, "after the reply": cutAfterReply} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, w scriptedWorld) {
				resultAtA, resultAtB := w.repeatRowInCut(t, point)
				require.Equal(t, point == cutAfterReply, resultAtA.Receipt != nil, "site a answers %v", resultAtA)
				require.Equal(t, point == cutBeforeLookup, resultAtB.Receipt != nil, "site b answers %v", resultAtB)
			})
		})
	}
}
