package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/knownbug"
)

// requireLatencyUnderOverload offers small writes at 1.5 times the capacity that nodeCount nodes share.
func requireLatencyUnderOverload(t *testing.T, nodeCount int, capacity float64, maxP99 time.Duration) {
	runSimulation(t, nodeCount, capacity, false, func(s *simulation) {
		result := s.offerLoad("greedy", smallFileSize, 1.5)
		s.clients.Wait()
		require.Less(s.t, result.getPercentile(99), maxP99, "the minimum windows admit a long queue")
	})
}

func TestOverloadOfSeveralNodesKeepsTheLatency(t *testing.T) {
	knownbug.ExpectFailure(t, "OV1", "the minimum windows admit a long queue")
	requireLatencyUnderOverload(t, 6, 5e6, time.Second)
}

func TestOverloadOfManyNodesAdmitsNoRequestThatWaitsBeyondItsTimeout(t *testing.T) {
	knownbug.ExpectFailure(t, "GT8", "the minimum windows admit a long queue")
	requireLatencyUnderOverload(t, 32, 5e6, 4*time.Second)
}
