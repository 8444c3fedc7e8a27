package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
)

// Live files take 46% of each node's network. The first seconds, which fetch the files of the steps in flight at the outage, are not measured.
func TestBacklogYieldsToLiveFilesOnTheNetworkOfItsSite(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		const fileSize, interval, createCount, skippedCount = 400_000, 70 * time.Millisecond, 85, 35
		s.InjectFaults("kill b")
		s.CreateBacklog("a", 80, fileSize)
		s.InjectFaults("start b", "slow b --bandwidth-mbit 100")
		var creates []<-chan *history.Operation
		for range createCount {
			creates = append(creates, startAttempt(s, "a", s.NewCreate(history.NewFile(fileSize))))
			time.Sleep(interval)
		}
		var totalWait time.Duration
		for index, result := range creates {
			if create := <-result; index >= skippedCount {
				require.True(t, create.IsSuccess(), "%s", create)
				totalWait += create.End - create.Start
			}
		}
		meanWait := totalWait / (createCount - skippedCount)
		t.Logf("the mean wait is %s", meanWait)
		require.Less(t, meanWait, 700*time.Millisecond, "the backlog starves live files")
		s.WaitForRecovery()
	}, useFourShards)
}
