package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/records/crosssite"
	"serafin.example/store/internal/records/shard"
)

func TestUnansweredCreateIsRepeatedWhileTakeoverIsBehindBacklog(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		create := w.workload.newCreateWithoutFiles()
		w.takeOverBehindBacklog(t, create, func(*request) { w.home.stopSite() })
		cutLink(w.home, 0)
		w.home.witnessCutEndTime = 0
		w.home.startSite()
		w.advanceTime(2 * operationTimeout)
		key := w.requireReceipt(t, w.away, create).GetEnvelopeKey(create.key)
		w.away.dropsCall = nil
		w.awaitConvergence()
		require.Equal(t, key, w.requireReceipt(t, w.home, create).GetEnvelopeKey(create.key))
		_, hasDuplicate := w.home.getView().findDuplicate(key)
		require.False(t, hasDuplicate)
	})
}

func TestBulkKeyAcceptsNoSecondBodyAfterATakeover(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		cutLink(w.home, time.Hour)
		w.home.witnessCutEndTime = w.now + time.Hour
		w.requireReceipt(t, w.away, w.workload.newView(w.key))
		w.away.waitForProtocol("takeover", (*crosssite.State).GetIsSkipping)
		firstRow := w.workload.newCreateWithoutFiles()
		firstRow.request.IdempotencyKey = "key"
		w.requireReceipt(t, w.home, firstRow)

		// This lookup precedes the other rows of a request with Serafin-Tried-Other-Site that omits row 0.
		key, otherBody := firstRow.key.WithOrigin(w.home.id), proto.CloneOf(firstRow.request)
		otherBody.Fingerprint = computeDigest("other body")[:len(otherBody.Fingerprint)]
		lookup := &shard.Operation{Kind: shard.OperationKind_OPERATION_KIND_FIND_CREATE, EnvelopeKey: key[:], Request: otherBody}
		for _, target := range []*site{w.home, w.away} {
			var reply *shard.Reply
			isFinished := false
			call := &shard.Call{Operations: &shard.Operations{Operations: []*shard.Operation{lookup}, TimeoutMilliseconds: uint32(operationTimeout.Milliseconds())}}
			w.startCall(target, target, call, operationTimeout+replyMargin, nil, func(received *shard.Reply, _ error) { reply, isFinished = received, true })
			w.waitUntil("lookup", recoveryTimeout, func() string { return describeIf(!isFinished, "the call has not ended") })
			require.NotNil(t, reply.Results[0].Problem, "site %s accepts another body; row 0 is at site %s", target.id, w.home.id)
		}
	})
}

func TestReadReportsADestroyedOriginOnlyAfterTheDeclaration(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		cutLink(w.home, time.Hour)
		w.home.witnessCutEndTime = w.now + time.Hour
		w.requireReceipt(t, w.away, w.workload.newView(w.key))
		create := w.workload.newCreateWithoutFiles()
		key := w.requireReceipt(t, w.home, create).GetEnvelopeKey(create.key)
		readReason := func() problem.Reason {
			w.advanceTime(2 * operationTimeout)
			return problem.Reason(w.awaitResult(w.workload.sendOperation(w.away, shard.OperationKind_OPERATION_KIND_READ, key)).Problem.GetReason())
		}
		require.Equal(t, problem.ReasonHomeUnreachable, readReason())
		w.home.loseGroup(time.Hour, true)
		w.waitUntil("declaration", recoveryTimeout, func() string {
			w.away.declarePeerDestroyed()
			return describeIf(!w.away.getView().header.Protocol.Recovery.GetIsPeerDestroyed(), "away has not replaced its peer")
		})
		require.Equal(t, problem.ReasonOriginDestroyed, readReason())
	})
}

// restartBehindTakeover returns a create that home has abandoned, and that the undelivered Takeover of away will void.
func (w scriptedWorld) restartBehindTakeover(t *testing.T) write {
	create := w.workload.newCreateWithoutFiles()
	w.takeOverBehindBacklog(t, create, func(*request) { w.home.stopSite() })
	cutLink(w.home, 0)
	w.home.witnessCutEndTime = 0
	w.home.startSite()
	w.advanceTime(2 * operationTimeout)
	return create
}

// startCreate sends create to target with the given origin. The origin of the peer reports an attempt there.
func (w scriptedWorld) startCreate(target *site, create write, origin ids.Site) *request {
	key := create.key.WithOrigin(origin)
	w.workload.recordCreate(key.WithOrigin(target.id))
	sent := w.workload.newRequest(target, &shard.Operation{Kind: shard.OperationKind_OPERATION_KIND_WRITE, EnvelopeKey: key[:], Request: create.request})
	sent.prepareFiles(nil)
	return sent
}

func TestAbandonedCreateIsRepeatedAtEitherSiteDuringCatchUp(t *testing.T) {
	for name, selectSites := range map[string]func(w scriptedWorld) (target, origin *site){
		"at its origin":                 func(w scriptedWorld) (_, _ *site) { return w.home, w.home },
		"at its origin with the header": func(w scriptedWorld) (_, _ *site) { return w.home, w.away },
		"at the peer":                   func(w scriptedWorld) (_, _ *site) { return w.away, w.away },
		"at the peer with the header":   func(w scriptedWorld) (_, _ *site) { return w.away, w.home },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, w scriptedWorld) {
				create := w.restartBehindTakeover(t)
				target, origin := selectSites(w)
				result := w.awaitResult(w.startCreate(target, create, origin.id))
				require.True(t, result.Receipt.GetIsTwoSite(), "the result is %v", result)
				key := result.Receipt.GetEnvelopeKey(create.key)
				for _, s := range w.sites {
					require.Equal(t, key, w.requireReceipt(t, s, create).GetEnvelopeKey(create.key))
					w.requireReceipt(t, s, w.workload.newView(key))
				}
				require.Less(t, w.home.getView().header.Protocol.MirrorPosition, w.away.getView().header.Protocol.TakeoverPosition)
				w.away.dropsCall = nil
				w.awaitConvergence()
				w.checkEqualRows()
				_, hasDuplicate := w.home.getView().findDuplicate(key)
				require.False(t, hasDuplicate)
			})
		})
	}
}

func TestRepeatsOfAbandonedCreateMakeOneEnvelopeDespiteSecondFault(t *testing.T) {
	for name, injectFault := range map[string]func(w scriptedWorld){
		"Takeover arrives": func(w scriptedWorld) { w.away.dropsCall = nil },
		"link is cut":      func(w scriptedWorld) { cutLink(w.home, 3*operationTimeout) },
		"origin restarts":  func(w scriptedWorld) { w.home.stopSite(); w.home.startSite() },
		"peer restarts":    func(w scriptedWorld) { w.away.stopSite(); w.away.startSite() },
	} {
		t.Run(name, func(t *testing.T) {
			for delay := time.Duration(0); delay <= 6*linkDelay; delay += 2 * linkDelay {
				runScript(t, func(t *testing.T, w scriptedWorld) {
					create := w.restartBehindTakeover(t)
					sendRepeats := func() {
						for _, target := range w.sites {
							w.startCreate(target, create, w.home.id)
						}
					}
					sendRepeats()
					w.advanceTime(delay)
					injectFault(w)
					for range 4 {
						w.advanceTime(operationTimeout)
						sendRepeats()
					}
					w.away.dropsCall = nil
					w.awaitConvergence()
					key := w.requireReceipt(t, w.away, create).GetEnvelopeKey(create.key)
					for _, s := range w.sites {
						_, hasDuplicate := s.getView().findDuplicate(key)
						require.False(t, hasDuplicate, "site %s, fault after %v", s.id, delay)
					}
				})
			}
		})
	}
}

func TestDestroyedSiteRevivesNoAbandonedCreateThatItHasReplaced(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		create := w.restartBehindTakeover(t)
		key := w.requireReceipt(t, w.home, create).GetEnvelopeKey(create.key)
		w.away.loseGroup(time.Minute, true)
		w.waitUntil("declaration", recoveryTimeout, func() string {
			w.home.declarePeerDestroyed()
			return describeIf(!w.home.getView().header.Protocol.Recovery.GetIsPeerDestroyed(), "home has not replaced its peer")
		})
		_, hasDuplicate := w.home.getView().findDuplicate(key)
		require.False(t, hasDuplicate)
		require.Equal(t, key, w.requireReceipt(t, w.home, create).GetEnvelopeKey(create.key))
	})
}

func TestKeyOfReturnedSiteMakesOneEnvelopeInCutDuringCatchUp(t *testing.T) {
	for name, injectFault := range map[string]func(w scriptedWorld){
		"same leader": func(scriptedWorld) {},
		"new leader":  func(w scriptedWorld) { w.away.group.startElection(0) },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, w scriptedWorld) {
				w.restartBehindTakeover(t)
				cutLink(w.home, time.Hour)
				injectFault(w)
				w.advanceTime(2 * operationTimeout)
				require.True(t, w.away.getView().header.Protocol.VoidsPeerCreates())
				create := w.workload.newCreateWithoutFiles()
				create.request.IdempotencyKey = "key"
				key := w.requireReceipt(t, w.home, create).GetEnvelopeKey(create.key)
				result := w.awaitResult(w.startCreate(w.away, create, w.home.id))
				require.EqualValues(t, problem.ReasonKeyInDoubt, result.Problem.GetReason(), "the result is %v", result)

				cutLink(w.home, 0)
				w.away.dropsCall = nil
				w.awaitConvergence()
				require.Equal(t, key, w.requireReceipt(t, w.away, create).GetEnvelopeKey(create.key))
				_, hasDuplicate := w.away.getView().findDuplicate(key)
				require.False(t, hasDuplicate)
			})
		})
	}
}

func TestCreateInProgressAtAPausedSiteMakesOneEnvelopeInACut(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		cutLink(w.home, time.Hour)
		create := w.workload.newCreateWithoutFiles()
		create.request.IdempotencyKey = "key"
		w.workload.sendWrite(w.home, create)
		w.home.pauseSiteFor(3 * time.Second)
		receipt := w.awaitResult(w.startCreate(w.away, create, w.home.id)).Receipt
		require.NotNil(t, receipt)
		w.advanceTime(2 * operationTimeout)
		cutLink(w.home, 0)
		w.awaitConvergence()
		_, hasDuplicate := w.away.getView().findDuplicate(receipt.GetEnvelopeKey(create.key))
		require.False(t, hasDuplicate)
	})
}
