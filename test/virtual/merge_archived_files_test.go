package virtual

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/dev/history"
)

func TestMergeRestoresStepsWhoseFilesAreOnlyInTheArchive(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.waitUntilArchived("a", "b")
		f.InjectFaults("stop a", "stop b", "snapshot b", "start a", "start b")
		f.WaitForRecovery()
		f.evictEnvelopes()
		f.InjectFaults("kill a", "kill b", "unmount a", "restore b", "start b")
		f.WaitUntil("site b is recovered", func() error {
			if _, err := f.GetOperator().DeclarePeerDestroyedOnOldDisks(t.Context(), "b"); err != nil {
				return err
			}
			return admin.SiteOperator{Client: f.GetOperator(), Output: io.Discard}.RecoverSite(t.Context(), "b", true)
		})
		f.InjectFaults("start a")
		f.WaitForState("a", client.StateInSync)

		evictionFixture{f}.setStoreFault(failStoreOperation, "a")
		f.InjectFaults("remount a1", "start a1")
		time.Sleep(10 * time.Second)
		findings := strings.Join(f.Recorder.FetchFindings(t.Context()), "\n")
		require.Contains(t, findings, "quarantine_unmerged")
		require.NotContains(t, findings, "quarantine_awaits_files", "a failing archive may have the files")

		evictionFixture{f}.setStoreFault(nil, "a")
		f.WaitUntil("every step is restored", func() error {
			if counts, err := countVersions(t, f.Scenario, f.envelopeIDs); err != nil || counts[3] != 2*len(f.envelopeIDs) {
				return fmt.Errorf("the versions are %v: %w", counts, err)
			}
			return nil
		})
		for _, site := range history.Sites {
			f.requireAllFiles(site)
		}
	}, withArchiveAfter(0), withFourShards)
}
