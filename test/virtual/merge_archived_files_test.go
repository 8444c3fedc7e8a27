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
	"serafin.example/store/test/knownbug"
)

// loseEvictedSteps recovers both sites from a snapshot that precedes writeAndEvict. The newest disks of site a stay unmounted.
func (f *archiverFixture) loseEvictedSteps(writeAndEvict func()) {
	f.waitUntilArchived("a", "b")
	f.InjectFaults("stop a", "stop b", "snapshot b", "start a", "start b")
	f.WaitForRecovery()
	writeAndEvict()
	f.InjectFaults("kill a", "kill b", "unmount a", "restore b", "start b")
	f.WaitUntil("site b is recovered", func() error {
		if _, err := f.GetOperator().DeclarePeerDestroyedOnOldDisks(f.t.Context(), "b"); err != nil {
			return err
		}
		return admin.SiteOperator{Client: f.GetOperator(), Output: io.Discard}.RecoverSite(f.t.Context(), "b", true)
	})
	f.InjectFaults("start a")
	f.WaitForState("a", client.StateInSync)
}

func TestMergeRestoresStepsWhoseFilesAreOnlyInTheArchive(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.loseEvictedSteps(f.evictEnvelopes)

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

func TestForkWithAnArchivedBranchReportsNoLostFile(t *testing.T) {
	knownbug.ExpectFailure(t, "PS1", "both archives have the file")
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		envelopeID := f.WaitForSuccess("a", f.NewCreate(history.NewFile(archivedOriginalSize))).EnvelopeID
		f.loseEvictedSteps(func() {
			f.WaitForSuccess("a", f.NewAction(envelopeID, client.StepSign, history.NewFile(archivedFinalSize)))
			f.WaitForSuccess("a", f.NewAction(envelopeID, client.StepVoid))
			f.envelopeIDs = append(f.envelopeIDs, envelopeID)
			f.evictEnvelopes()
		})
		f.WaitForSuccess("b", f.NewAction(envelopeID, client.StepView))
		f.InjectFaults("remount a1", "start a1")
		time.Sleep(time.Minute)
		findings := strings.Join(f.Recorder.FetchFindings(t.Context()), "\n")
		require.Contains(t, findings, "fork")
		require.NotContains(t, findings, "files_lost", "both archives have the file")
	}, withArchiveAfter(0), withFourShards)
}
