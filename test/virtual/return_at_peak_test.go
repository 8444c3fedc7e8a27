package virtual

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/scenario"
)

// The delays stand for busy machines, whose writes exceed the latency target of the admission control without any queue.
func TestSiteAdmitsTheLoadOfBothWhileTheOtherCatchesUp(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		const fileSize, interval = 400_000, 17 * time.Millisecond
		s.InjectFaults("kill b")
		s.CreateBacklog("a", 300, fileSize)
		s.InjectFaults("start b")
		s.ApplyFaults("delay a a 12ms", "delay b b 40ms")
		time.Sleep(time.Second)
		readiness, _, err := fetchLink(newBrowser(s), s.GetNode("b1").URL+"/readyz")
		require.NoError(t, err)
		require.Equal(t, http.StatusServiceUnavailable, readiness)

		require.Less(t, measureLongestCreate(s, "a1", fileSize, interval, 4*time.Second), time.Second)
		require.Zero(t, readNodeMetric(t, s, s.GetNode("a1"), `serafin_refused_requests_total{cause="processing"`))
	}, useFourShards, scenario.WithoutCleanup)
}

func TestMinimumProcessingLimitIsDoubledUntilTheOtherSiteIsReady(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		const minLimit, settleTime = 5 << 20, 15 * time.Second
		measureMinLimit := func() int {
			s.ApplyFaults("delay b b 80ms")
			defer s.ApplyFaults("delay b b 0s")
			measureLongestCreate(s, "a1", 100, 15*time.Millisecond, time.Second)
			return int(readNodeMetric(t, s, s.GetNode("a1"), `serafin_admission_limit_bytes{node="a1",resource="processing"`))
		}
		require.NoError(t, s.GetOperator().SetSiteMode(t.Context(), "b", client.ModeDraining))
		s.InjectFaults("kill b")
		time.Sleep(3 * time.Second)
		s.InjectFaults("start b")
		time.Sleep(settleTime)
		require.Equal(t, 2*minLimit, measureMinLimit())

		require.NoError(t, s.GetOperator().SetSiteMode(t.Context(), "b", client.ModeActive))
		time.Sleep(settleTime)
		require.Equal(t, minLimit, measureMinLimit())
	}, useFourShards, scenario.WithoutCleanup)
}
