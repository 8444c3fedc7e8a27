package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/records/crosssite"
	"serafin.example/store/internal/records/shard"
)

func (w scriptedWorld) sendStrictRepeat(create write) *shard.Result {
	key := create.key.WithOrigin(w.home.id)
	w.workload.recordCreate(key.WithOrigin(w.away.id))
	sent := w.workload.newRequest(w.away, &shard.Operation{Kind: shard.OperationKind_OPERATION_KIND_WRITE, EnvelopeKey: key[:], Request: create.request, IsStrictRepeat: true})
	sent.prepareFiles(nil)
	return w.awaitResult(sent)
}

func TestStrictRepeatAfterATakeoverMakesOneEnvelope(t *testing.T) {
	for name, waitForPause := range map[string]func(w scriptedWorld){
		"the first site keeps the create": func(w scriptedWorld) {
			for !w.home.group.findLeader().isPeerGone {
				w.advanceTime(time.Millisecond)
			}
			// The witness answers the query of home before the takeover, and home reads that answer after it.
			w.advanceTime(witnessDelay)
		},
		"the first site abandons the create": func(w scriptedWorld) {
			position := w.home.getView().header.Protocol.LogPosition
			w.home.waitForProtocol("create", func(s *crosssite.State) bool { return s.LogPosition > position })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, w scriptedWorld) {
				create := w.workload.newCreateWithoutFiles()
				create.request.IdempotencyKey = "key"
				w.workload.sendWrite(w.home, create)
				cutLink(w.home, time.Hour)
				waitForPause(w)
				w.home.pauseSiteFor(2500 * time.Millisecond)
				w.away.waitForProtocol("takeover", (*crosssite.State).GetIsSkipping)
				require.EqualValues(t, problem.ReasonKeyInDoubt, w.sendStrictRepeat(create).GetProblem().GetReason())
				w.advanceTime(2 * operationTimeout)
				cutLink(w.home, 0)
				w.awaitConvergence()
				receipt := w.sendStrictRepeat(create).Receipt
				require.NotNil(t, receipt)
				_, hasDuplicate := w.away.getView().findDuplicate(receipt.GetEnvelopeKey(create.key))
				require.False(t, hasDuplicate)
			})
		})
	}
}
