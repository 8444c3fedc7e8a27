package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/records/shard"
)

func TestOracleAllowsAnUnappliedCreateAtMostAtThePeer(t *testing.T) {
	for name, testCase := range map[string]struct{ isAnsweredByOrigin, mayApplyAtPeer, isAllowed bool }{
		"not_applied_here at the peer": {false, true, true}, "not_applied_here at the origin": {true, true, false}, "not_applied at the peer": {false, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, w scriptedWorld) {
				shown, answeringSite := w.oracle.getEnvelope(w.key), w.away
				if testCase.isAnsweredByOrigin {
					answeringSite = w.home
				}
				steps := shown.steps
				sent := w.workload.newRequest(answeringSite, &shard.Operation{Kind: shard.OperationKind_OPERATION_KIND_WRITE, EnvelopeKey: w.key[:], Request: steps[0].Step.Request})
				w.oracle.recordUnappliedCreate(sent, &shard.Problem{IsNotApplied: true, MayApplyAtPeer: testCase.mayApplyAtPeer})
				shown.truncateSteps(0)
				if showSteps := func() { w.oracle.recordShown(w.key, steps) }; testCase.isAllowed {
					require.NotPanics(t, showSteps)
				} else {
					require.Panics(t, showSteps)
				}
				clear(w.oracle.unappliedCreateCounts)
			})
		})
	}
}
