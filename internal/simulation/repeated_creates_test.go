package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/crosssite"
	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/shard"
	"serafin.example/store/test/knownbug"
)

func TestUnansweredCreateIsRepeatedWhileTakeoverIsBehindBacklog(t *testing.T) {
	knownbug.ExpectFailure(t, "TC2")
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
