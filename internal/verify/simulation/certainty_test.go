package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/shard"
)

// scriptedWorld has no random faults. Its sites are in sync, and hold one envelope of home.
type scriptedWorld struct {
	*world
	home, away *site
	create     write
	key        ids.EnvelopeKey
}

func runScript(t *testing.T, script func(*testing.T, scriptedWorld)) {
	for seed := uint64(1); seed <= 10; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := scriptedWorld{world: newWorld(seed, nil)}
			w.profile.faultPhaseDuration, w.profile.triggerRate, w.profile.leaseIdleTimeout = 0, 0, 0
			w.home = w.drawSite()
			w.away, w.create = w.home.getPeer(), w.workload.newCreate(false)
			require.NotPanics(t, func() {
				w.home.startSite()
				w.away.startSite()
				w.awaitConvergence()
				w.key = w.awaitResult(w.workload.sendWrite(w.home, w.create)).Receipt.GetEnvelopeKey(w.create.key)
				// The witness grants nothing until both sites have answered it.
				w.advanceTime(operationTimeout)
				script(t, w)
			})
		})
	}
}

func (w *world) awaitResult(r *request) *shard.Result {
	w.waitUntil("result", recoveryTimeout, func() string { return describeIf(r.result == nil, "%v has no result", r) })
	return r.result
}

// requestFeedPage returns nil unless target answers with a page. observeReply may be nil.
func (w *world) requestFeedPage(target *site, request *shard.FeedRequest, observeReply func(*shard.Reply)) (page *shard.FeedPage) {
	isFinished := false
	w.startCall(target, target, &shard.Call{FeedRequest: request}, operationTimeout, observeReply, func(reply *shard.Reply, _ error) {
		page, isFinished = reply.GetFeedPage(), true
	})
	w.waitUntil("feed reply", recoveryTimeout, func() string { return describeIf(!isFinished, "the call has not ended") })
	return page
}

func newFeedRequest(mode shard.FeedMode) *shard.FeedRequest {
	return &shard.FeedRequest{Mode: mode, Tenant: tenant[:], AfterPositions: make([]uint64, 2), AfterTimes: make([]int64, 2), Limit: 10}
}

func (w scriptedWorld) newSign(partyIndex int) write {
	return w.workload.newWrite(w.key, &envelope.Request{Type: envelope.StepType_STEP_TYPE_SIGN, PartyId: parties[partyIndex].Id}, 0, false)
}

// isolateHomeUntilTakeover cuts home from its peer and the witness, and heals the cuts after both sites have detached.
func (w scriptedWorld) isolateHomeUntilTakeover(sendRequests func()) {
	cutLink(w.home, time.Hour)
	w.home.witnessCutEndTime = w.now + time.Hour
	sendRequests()
	w.waitUntil("takeover", recoveryTimeout, func() string {
		return describeIf(!w.away.getView().header.Protocol.IsSkipping || !w.home.getView().header.Protocol.IsDetached, "no takeover has followed the cut")
	})
	cutLink(w.home, 0)
	w.home.witnessCutEndTime = 0
}

func TestRequestWhoseStepWasVoidedIsNotRejected(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		var second *request
		w.isolateHomeUntilTakeover(func() {
			// The first signature times out, so only the second is evaluated again, and is then out of turn.
			first := w.workload.newRequest(w.home, &shard.Operation{Kind: shard.OperationKind_OPERATION_KIND_WRITE, EnvelopeKey: w.key[:], Request: w.newSign(0).request})
			w.oracle.recordSubmission(first.operation)
			first.deadline = w.now + 100*time.Millisecond
			first.callLeader(first.operation)
			w.advanceTime(700 * time.Millisecond)
			second = w.workload.sendWrite(w.home, w.newSign(1))
		})
		require.Len(t, w.home.getView().envelopes[w.key].steps, 3)
		require.EqualValues(t, problem.Unavailable, w.awaitResult(second).Problem.GetCode())
	})
}

func TestCreateInFlightIsKeptAfterATakeover(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		create := w.workload.newCreate(false)
		create.request.Files, create.staged = w.create.request.Files, nil
		var sent *request
		w.isolateHomeUntilTakeover(func() { sent = w.workload.sendWrite(w.home, create) })
		require.NotNil(t, w.awaitResult(sent).Receipt)
		w.awaitConvergence()
		w.checkEqualRows()
		require.Positive(t, w.coverage["create kept after a takeover"])
	})
}

func TestFeedEndSkipsOnlyFinalSteps(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		stallCommits(w.away, 300*time.Millisecond)
		w.workload.sendWrite(w.home, w.newSign(0))
		w.advanceTime(50 * time.Millisecond)
		require.Len(t, w.home.getView().envelopes[w.key].steps, 2)
		var peerVersion int
		page := w.requestFeedPage(w.home, newFeedRequest(shard.FeedMode_FEED_MODE_FIND_END), func(*shard.Reply) {
			peerVersion = len(w.away.getView().envelopes[w.key].steps)
		})
		require.Equal(t, w.home.getView().envelopes[w.key].steps[1].Position, page.EndPositions[w.home.id])
		require.Equal(t, 2, peerVersion, "the cursor skips a step that a read at the other site does not show")
	})
}

func TestFeedEndIsRefusedWhileThePeerMayHaveOtherSteps(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		cutLink(w.home, time.Hour)
		require.NotNil(t, w.awaitResult(w.workload.sendWrite(w.home, w.newSign(0))).Receipt)
		request := newFeedRequest(shard.FeedMode_FEED_MODE_FIND_END)
		page := w.requestFeedPage(w.away, request, nil)
		cutLink(w.home, 0)
		for deadline := w.now + recoveryTimeout; page == nil && w.now < deadline; {
			page = w.requestFeedPage(w.away, request, nil)
		}
		require.Equal(t, w.home.getView().envelopes[w.key].steps[1].Position, page.EndPositions[w.home.id])
	})
}

func TestDeposedLeaderServesNoFeedPage(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		require.NotNil(t, w.requestFeedPage(w.home, newFeedRequest(shard.FeedMode_FEED_MODE_READ), nil))
		w.home.group.endTerm(time.Hour)
		for _, mode := range []shard.FeedMode{shard.FeedMode_FEED_MODE_FIND_END, shard.FeedMode_FEED_MODE_READ} {
			require.Nil(t, w.requestFeedPage(w.home, newFeedRequest(mode), nil), mode)
		}
	})
}

func TestDeposedLeaderRefusesOpenCallsWhenItStepsDown(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		deposed, replies := w.home.group.leader, map[string]*shard.Reply{}
		w.home.group.endTerm(100 * time.Millisecond)
		files := []*shard.FileReference{shard.NewFileReference(w.create.staged[0], false)}
		calls := map[string]*shard.Call{
			"feed watch":      {FeedRequest: newFeedRequest(shard.FeedMode_FEED_MODE_WATCH)},
			"feed read":       {FeedRequest: newFeedRequest(shard.FeedMode_FEED_MODE_READ)},
			"file references": {FileRequest: &shard.FileRequest{Files: files}},
			"file difference": {FileRequest: &shard.FileRequest{Files: files, IsDifference: true}},
			"cleanup check":   {CleanupRequest: &shard.CleanupRequest{FileKeys: [][]byte{w.create.staged[0].Key[:]}}},
			"cleanup epoch":   {CleanupRequest: &shard.CleanupRequest{Epoch: 1000}},
		}
		deposed.postTask(func() {
			for name, call := range calls {
				deposed.replica.HandleCall(call, false, func(reply *shard.Reply) { replies[name] = reply })
			}
		})
		w.advanceTime(time.Second)
		for name := range calls {
			assert.True(t, replies[name].GetIsRefused(), "the reply to %s is %v", name, replies[name])
		}
	})
}

// A restored step keeps its time, so it can be older than the rows before it.
func TestCursorBeyondTheMirrorMayHaveAnOldTime(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		cutLink(w.home, time.Hour)
		w.awaitResult(w.workload.sendWrite(w.home, w.newSign(0)))
		w.advanceTime(operationTimeout)
		request := newFeedRequest(shard.FeedMode_FEED_MODE_READ)
		request.AfterPositions[w.home.id], request.AfterTimes[w.home.id] = w.home.getView().envelopes[w.key].steps[1].Position, 1
		page := w.requestFeedPage(w.away, request, nil)
		require.NotNil(t, page)
		require.False(t, page.IsCursorLost)
	})
}

func TestRepeatIsTwoSiteOnlyWhileThePeerHasTheStep(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		sign := w.newSign(0)
		for range 2 {
			require.True(t, w.awaitResult(w.workload.sendWrite(w.home, sign)).Receipt.IsTwoSite)
		}
		w.away.loseGroup(time.Hour, false)
		// The first repeat arrives before the verdict that the peer is gone.
		for range 2 {
			require.False(t, w.awaitResult(w.workload.sendWrite(w.home, sign)).Receipt.IsTwoSite)
		}
	})
}

func TestDeposedLeaderOfEmptyGroupRefusesOpenCalls(t *testing.T) {
	w := newWorld(1, nil)
	w.profile.faultPhaseDuration, w.profile.triggerRate = 0, 0
	empty := w.sites[ids.SiteB]
	empty.startSite()
	w.advanceTime(operationTimeout)
	deposed := empty.group.leader
	require.False(t, deposed.replica.IsSeeded())
	empty.group.endTerm(100 * time.Millisecond)
	var received *shard.Reply
	deposed.postTask(func() {
		deposed.replica.HandleCall(&shard.Call{FeedRequest: newFeedRequest(shard.FeedMode_FEED_MODE_WATCH)}, false, func(reply *shard.Reply) { received = reply })
	})
	w.advanceTime(time.Second)
	require.True(t, received.GetIsRefused(), "the reply is %v", received)
}

func TestOracleTreatsEnvelopeMissingAsFinalOnlyIfNotApplied(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		checkMissing := func(key ids.EnvelopeKey, isNotApplied bool) bool {
			sent := w.workload.newRequest(w.home, &shard.Operation{Kind: shard.OperationKind_OPERATION_KIND_WRITE, EnvelopeKey: key[:], Request: w.workload.newView(key).request})
			return w.oracle.checkResult(sent, &shard.Result{Problem: &shard.Problem{
				Code: string(problem.Unavailable), Reason: string(problem.ReasonEnvelopeMissing), IsNotApplied: isNotApplied,
			}})
		}
		unknownKey := w.workload.newCreate(false).key
		require.False(t, checkMissing(unknownKey, false))
		require.True(t, checkMissing(unknownKey, true))
		require.Panics(t, func() { checkMissing(w.key, false) }, "the oracle accepts envelope_missing for an envelope that was shown")
	})
}

func TestOracleComparesThePeersRunWithTheDeposedLeadersOwnState(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		deposed := w.home.group.leader
		deposed.pauseEndTime = w.now + time.Hour
		w.home.group.startElection(time.Hour)
		getRunID := func() uint64 { return w.home.getView().header.Protocol.Recovery.GetPeerRunId() }
		oldRunID := getRunID()
		w.away.stopSite()
		w.away.startSite()
		w.waitUntil("new run", recoveryTimeout, func() string { return describeIf(getRunID() == oldRunID, "the peer's run is unchanged") })
		deposed.observePeerMessage(&shard.Report{RunId: oldRunID}, &shard.Header{})
		require.False(t, deposed.mayTreatPeerAsAbsent())
		deposed.observePeerMessage(&shard.Report{RunId: getRunID()}, &shard.Header{})
		require.True(t, deposed.mayTreatPeerAsAbsent())
	})
}
