package virtual

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/dev/history"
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

// loseArchivedBranch returns an envelope that has lost a sign step with signature, and a void step. Their bundles remain.
func (f *archiverFixture) loseArchivedBranch(signature history.File) (envelopeID string) {
	envelopeID = f.WaitForSuccess("a", f.NewCreate(history.NewFile(archivedOriginalSize))).EnvelopeID
	f.loseEvictedSteps(func() {
		f.WaitForSuccess("a", f.NewAction(envelopeID, client.StepSign, signature))
		f.WaitForSuccess("a", f.NewAction(envelopeID, client.StepVoid))
		f.envelopeIDs = append(f.envelopeIDs, envelopeID)
		f.evictEnvelopes()
	})
	return envelopeID
}

// truncateBundles leaves size bytes of each bundle of sites.
func (f *archiverFixture) truncateBundles(size int, sites ...string) {
	for _, site := range sites {
		store := f.Virtual.GetArchiveStore(site)
		for _, key := range f.listBundles(store) {
			f.writeObject(store, key, f.readObject(store, key)[:size])
		}
	}
}

// mergeNewestDisk returns the findings a minute after the disk has returned.
func (f *archiverFixture) mergeNewestDisk() string {
	f.InjectFaults("remount a1", "start a1")
	time.Sleep(time.Minute)
	return strings.Join(f.Recorder.FetchFindings(f.t.Context()), "\n")
}

// truncatedBundleSizes damage the manifest of a bundle, and only its files.
var truncatedBundleSizes = map[string]int{"manifest": 10, "files": archivedOriginalSize / 2}

func TestForkWithAnArchivedBranchReportsNoLostFile(t *testing.T) {
	for name, test := range map[string]struct {
		fileSize     int
		damagedSites []string
	}{"small file": {archivedFinalSize, nil}, "large file": {5 << 19, nil}, "damaged bundle": {archivedFinalSize, []string{"a"}}} {
		t.Run(name, func(t *testing.T) {
			runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
				signature := history.NewFile(test.fileSize)
				envelopeID := f.loseArchivedBranch(signature)
				f.WaitForSuccess("b", f.NewAction(envelopeID, client.StepView))
				f.truncateBundles(truncatedBundleSizes["manifest"], test.damagedSites...)
				findings := f.mergeNewestDisk()
				require.Contains(t, findings, "fork")
				require.NotContains(t, findings, "files_lost", "an archive has the file")
				for _, site := range history.Sites {
					f.WaitForState(site, client.StateInSync)
					f.WaitForSuccess(site, f.NewDownload(signature))
				}
			}, withArchiveAfter(0), withFourShards)
		})
	}
}

func TestMergeTakesTheFilesOfADamagedBundleFromThePeerSite(t *testing.T) {
	for name, size := range truncatedBundleSizes {
		t.Run(name, func(t *testing.T) {
			runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
				f.loseEvictedSteps(f.evictEnvelopes)
				f.truncateBundles(size, "a")
				findings := f.mergeNewestDisk()
				require.NotContains(t, findings, "files_lost")
				require.NotContains(t, findings, "quarantine_awaits_files")
				for _, site := range history.Sites {
					f.requireAllFiles(site)
				}
			}, withArchiveAfter(0), withFourShards)
		})
	}
}

func TestMergeAddsNoStepWhoseBundlesAreDamagedAtBothSites(t *testing.T) {
	for name, size := range truncatedBundleSizes {
		t.Run(name, func(t *testing.T) {
			runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
				envelopeID := f.loseArchivedBranch(history.NewFile(archivedFinalSize))
				f.WaitForSuccess("a", f.NewRead(envelopeID))
				f.truncateBundles(size, history.Sites...)
				findings := f.mergeNewestDisk()
				for _, site := range history.Sites {
					require.Equal(t, http.StatusOK, f.SendOnce(site, f.NewRead(envelopeID)).Status, "the envelope was served before the merge")
				}
				require.Contains(t, findings, "quarantine_awaits_files")
			}, withArchiveAfter(0), withFourShards)
		})
	}
}
