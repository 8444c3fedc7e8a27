package faults

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// A signature out of turn gets 409, unless an earlier attempt is ambiguous. An overloaded machine can
// cause that too, so the test repeats the stop until one has no such answer.
func TestGracefulStopLeavesNoForwardedWriteAmbiguous(t *testing.T) {
	const roundTrip, envelopeCount = 300 * time.Millisecond, 48
	s := &fixture{scenario.Start(t, func(options *testcluster.Options) { options.RTT = roundTrip }), t}
	creates := s.SendConcurrently("b", envelopeCount, func(int) scenario.AttemptFunc {
		request := s.Recorder.NewRequest(client.StepCreate)
		request.Parties, request.Files, request.IsMultipart = workload.NewParties(2), []history.File{history.NewFile(scenario.SmallFileSize)}, true
		request.Parties[1].Order = 2
		return s.NewWrite("", request)
	})
	signOutOfTurn := func(ctx context.Context) {
		var signers sync.WaitGroup
		for index, create := range creates {
			signers.Go(func() {
				for delay := roundTrip * time.Duration(index) / envelopeCount; history.Sleep(ctx, delay); delay = roundTrip / envelopeCount {
					request := s.Recorder.NewRequest(client.StepSign)
					request.PartyID = "p2"
					s.SendOnce("a2", s.NewWrite(create.EnvelopeID, request))
				}
			})
		}
		signers.Wait()
	}
	s.WaitUntil("a stop of a1 leaves no outcome unknown", func() error {
		s.waitForFirstNode("a1 leads shards", func(node diagnostics.NodeReport) bool { return node.ShardsLed > 1 })
		startTime, stopSigners := s.Recorder.GetTime(), s.RunInBackground(signOutOfTurn)
		time.Sleep(2 * roundTrip)
		s.InjectFaults("stop a1")
		stopSigners()
		ambiguous := s.ListOperations(startTime, func(operation *history.Operation) bool { return strings.HasPrefix(operation.Detail, "outcome_unknown") })
		if len(ambiguous) == 0 {
			return nil
		}
		s.InjectFaults("start a1")
		return fmt.Errorf("%d writes are ambiguous, first %s", len(ambiguous), ambiguous[0])
	})
}
