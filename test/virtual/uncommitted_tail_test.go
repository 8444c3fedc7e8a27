package virtual

import (
	"io"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/virtualcluster"
)

// Node b3 is killed before it learns that its followers have stored its entries. They acknowledge the steps, and are rolled back.
func TestMergeRestoresAcknowledgedStepsFromAnUncommittedTail(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		const envelopeCount = 96
		creates := s.SendConcurrently("b", envelopeCount, func(int) scenario.AttemptFunc { return s.NewCreate(history.NewFile(100)) })
		s.WaitForRecovery()
		s.InjectFaults("snapshot b1", "snapshot b2", "kill a")
		time.Sleep(4 * time.Second)
		s.InjectFaults("slow-disk b1 400ms", "slow-disk b2 400ms")
		var attempts []scenario.AttemptFunc
		var requests sync.WaitGroup
		for _, create := range creates {
			attempt := s.NewAction(create.EnvelopeID, client.StepSign)
			attempts = append(attempts, attempt)
			requests.Go(func() { s.SendOnce("b3", attempt) })
		}
		time.Sleep(100 * time.Millisecond)
		s.InjectFaults("kill b3", "resume b1", "resume b2")
		requests.Wait()
		var receiptsOnDisk []*history.Operation
		for _, attempt := range attempts {
			receipt := s.WaitForSuccess("b2", attempt)
			require.NoError(t, s.Virtual.AccessDisks("b3", func(fileSystem vfs.FS) error {
				if len(scenario.FindMarkerFiles(fileSystem, virtualcluster.DataDirectory, []byte(receipt.Request.ID))) > 0 {
					receiptsOnDisk = append(receiptsOnDisk, receipt)
				}
				return nil
			}))
		}
		require.NotEmpty(t, receiptsOnDisk)
		t.Logf("node b3 has %d of the %d steps", len(receiptsOnDisk), envelopeCount)

		s.InjectFaults("stop b1", "stop b2", "rollback b1", "rollback b2", "start b", "start a")
		time.Sleep(10 * time.Second)
		s.WaitUntil("site b is recovered", func() error {
			return admin.SiteOperator{Client: s.GetOperator(), Output: io.Discard}.RecoverSite(t.Context(), "b", true)
		})
		s.WaitForRecovery()
		for _, receipt := range receiptsOnDisk {
			require.Equal(t, receipt.Result.StepHash, s.WaitForSuccess("a", s.NewRead(receipt.EnvelopeID)).Result.StepHash, "%s", receipt)
		}
	}, scenario.WithoutCleanup)
}
