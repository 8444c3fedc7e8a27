package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
	"serafin.example/store/test/knownbug"
)

func (s *site) pauseSiteFor(duration time.Duration) {
	s.pauseEndTime = s.now + duration
	for _, p := range s.group.processes {
		p.extendPause(s.pauseEndTime, false)
	}
}

func TestResumedSiteAbandonsAppendedCreateAndAcceptsNewKeys(t *testing.T) {
	for name, pauseDuration := range map[string]time.Duration{"before its timeout": 2500 * time.Millisecond, "after its timeout": 2 * operationTimeout} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, w scriptedWorld) {
				create, newCreate := w.workload.newCreateWithoutFiles(), w.workload.newCreateWithoutFiles()
				create.request.IdempotencyKey, newCreate.request.IdempotencyKey = "key", "new key"
				position := w.home.getView().header.Protocol.LogPosition
				w.workload.sendWrite(w.home, create)
				cutLink(w.home, time.Hour)
				w.home.waitForProtocol("create", func(s *crosssite.State) bool { return s.LogPosition > position })
				w.home.pauseSiteFor(pauseDuration)
				receipt := w.awaitResult(w.startCreate(w.away, create, w.home.id)).Receipt
				require.NotNil(t, receipt)
				w.advanceTime(max(w.home.pauseEndTime-w.now, 0))

				// This request waits at the Detach, which would otherwise keep every earlier create for it.
				w.awaitResult(w.workload.sendWrite(w.home, newCreate))
				require.False(t, w.requireReceipt(t, w.home, newCreate).IsTwoSite)
				cutLink(w.home, 0)
				w.awaitConvergence()
				key := receipt.GetEnvelopeKey(create.key)
				require.Equal(t, key, w.requireReceipt(t, w.home, create).GetEnvelopeKey(create.key))
				_, hasDuplicate := w.away.getView().findDuplicate(key)
				require.False(t, hasDuplicate)
			})
		})
	}
}

func TestCreatesInFlightAtACutSucceedWhateverTheWitnessDoes(t *testing.T) {
	for name, witnessFaultDelay := range map[string]time.Duration{"fails with the link": 0, "fails before the query": 600 * time.Millisecond, "answers": time.Minute} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, w scriptedWorld) {
				var requests []*request
				for _, s := range w.sites {
					create := w.workload.newCreateWithoutFiles()
					create.request.IdempotencyKey = "key of " + s.id.String()
					requests = append(requests, w.workload.sendWrite(s, create))
				}
				cutLink(w.home, time.Hour)
				w.schedule(witnessFaultDelay, func() { w.witness.restartWitness(time.Hour, false) })
				for _, sent := range requests {
					require.NotNil(t, w.awaitResult(sent).Receipt, "the result is %v", sent.result)
				}
			})
		})
	}
}

// repeatCreateOfPausedSite pauses home at pauseDelay after its verdict, and returns the envelope of the repeat at away once
// the sites have converged. If home had its grant before the pause, the repeat must wait for that.
func (w scriptedWorld) repeatCreateOfPausedSite(t *testing.T, pauseDelay, cutDuration time.Duration) ids.EnvelopeKey {
	create := w.workload.newCreateWithoutFiles()
	create.request.IdempotencyKey = "key"
	w.workload.sendWrite(w.home, create)
	cutLink(w.home, time.Hour)
	for !w.home.group.findLeader().isPeerGone {
		w.advanceTime(time.Millisecond)
	}
	w.advanceTime(pauseDelay)
	w.home.pauseSiteFor(2500 * time.Millisecond)
	receipt := w.awaitResult(w.startCreate(w.away, create, w.home.id)).Receipt
	require.Equal(t, w.away.getView().header.Protocol.IsSkipping, receipt != nil, "exactly a takeover must free the key")
	require.True(t, receipt != nil || pauseDelay > witnessDelay, "a pause before the request for the grant must lead to a takeover")
	w.advanceTime(cutDuration)
	cutLink(w.home, 0)
	w.awaitConvergence()
	if receipt == nil {
		receipt = w.awaitResult(w.startCreate(w.away, create, w.home.id)).Receipt
		require.NotNil(t, receipt)
	}
	return receipt.GetEnvelopeKey(create.key)
}

func TestCreateAtASitePausedAsItDetachesMakesOneEnvelope(t *testing.T) {
	for pauseDelay := time.Duration(0); pauseDelay <= 4*witnessDelay; pauseDelay += witnessDelay / 2 {
		for _, cutDuration := range []time.Duration{0, 2 * operationTimeout} {
			t.Run(fmt.Sprint("pause after ", pauseDelay, ", cut for ", cutDuration), func(t *testing.T) {
				runScript(t, func(t *testing.T, w scriptedWorld) {
					key := w.repeatCreateOfPausedSite(t, pauseDelay, cutDuration)
					for _, s := range w.sites {
						require.NotEmpty(t, s.getView().readEnvelope(key).steps)
						_, hasDuplicate := s.getView().findDuplicate(key)
						require.False(t, hasDuplicate, "the key has a second envelope")
					}
				})
			})
		}
	}
}

func TestCreateAtAPausedSiteMakesOneEnvelopeAfterTheWitnessLostItsDisk(t *testing.T) {
	knownbug.ExpectFailure(t, "TN3", "the key has a second envelope")
	checkCreateAtAPausedSite(t, func(w scriptedWorld) {
		w.away.pauseSiteFor(2 * operationTimeout)
		w.witness.restartWitness(time.Millisecond, true)
	})
}

func TestCreateAtAPausedSiteMakesOneEnvelopeWithoutTheWitness(t *testing.T) {
	knownbug.ExpectFailure(t, "AV3", "the key has a second envelope")
	checkCreateAtAPausedSite(t, func(w scriptedWorld) { w.witness.restartWitness(2*operationTimeout, false) })
}

// checkCreateAtAPausedSite calls injectFault after the other site has accepted the repeat, and before the pause ends.
func checkCreateAtAPausedSite(t *testing.T, injectFault func(scriptedWorld)) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		create := w.workload.newCreateWithoutFiles()
		create.request.IdempotencyKey = "key"
		position := w.home.getView().header.Protocol.LogPosition
		w.workload.sendWrite(w.home, create)
		cutLink(w.home, time.Hour)
		w.home.waitForProtocol("create", func(s *crosssite.State) bool { return s.LogPosition > position })
		w.home.pauseSiteFor(2500 * time.Millisecond)
		w.away.waitForProtocol("takeover", (*crosssite.State).GetIsSkipping)
		receipt := w.awaitResult(w.startCreate(w.away, create, w.home.id)).Receipt
		require.NotNil(t, receipt)
		injectFault(w)
		w.advanceTime(2 * operationTimeout)
		cutLink(w.home, 0)
		w.awaitConvergence()
		_, hasDuplicate := w.away.getView().findDuplicate(receipt.GetEnvelopeKey(create.key))
		require.False(t, hasDuplicate, "the key has a second envelope")
	})
}
