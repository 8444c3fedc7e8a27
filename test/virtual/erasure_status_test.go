package virtual

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/test/knownbug"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
	"serafin.example/store/test/virtualcluster"
)

const slowErasureDeadline, longGracePeriod = 3 * time.Minute, 45 * time.Second

func useDeadlineBelowGracePeriod(options *testcluster.Options) {
	options.FileGracePeriod, options.EraseWithin = longGracePeriod, erasureDeadline
}

// runSlowErasureTest has one voided envelope, whose document is the marker. A pass runs once a minute.
func runSlowErasureTest(t *testing.T, test func(*testing.T, *erasureFixture), adjustments ...func(*testcluster.Options)) {
	usePolicy := func(options *testcluster.Options) {
		options.ShardCount, options.FileGracePeriod, options.GCInterval, options.EraseWithin = 2, erasureGracePeriod, time.Second, slowErasureDeadline
	}
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		document := history.NewFile(scenario.SmallFileSize)
		f := &erasureFixture{Scenario: s, t: t, markers: [][]byte{document.GetContent()[:32]}}
		f.envelopeID = s.WaitForSuccess("a", s.NewCreate(document)).EnvelopeID
		s.WaitForSuccess("a", s.NewAction(f.envelopeID, client.StepVoid))
		time.Sleep(time.Second) // The third copy arrives.
		test(t, f)
	}, append([]func(*testcluster.Options){usePolicy}, adjustments...)...)
}

func (f *erasureFixture) getErasureReport() *diagnostics.ErasureReport {
	return f.WaitForErasureReport("the status is served", func(*diagnostics.Report) bool { return true }).Sites[0].Erasure
}

// requireTruthfulStatus compares the status of site a with its disks once a second, until the erasure is reported.
func (f *erasureFixture) requireTruthfulStatus() {
	for deadline := time.Now().Add(slowErasureDeadline); f.getErasureReport() != nil; time.Sleep(time.Second) {
		require.True(f.t, time.Now().Before(deadline), "the erasure is not reported")
	}
	require.Empty(f.t, f.findMarkerFiles("a", f.markers...), "the erasure is reported too early")
}

func TestCopyFromAReturnedNodeMakesItsReceiversRepeatTheirErasure(t *testing.T) {
	runSlowErasureTest(t, func(t *testing.T, f *erasureFixture) {
		node := listMarkerHolders(t, f.Scenario, "a", f.markers...)[0]
		f.InjectFaults("kill " + node)
		time.Sleep(15 * time.Second)
		f.purgeEnvelope()
		time.Sleep(126 * time.Second) // The other nodes have just finished their third pass.
		require.Equal(t, []string{node}, listMarkerHolders(t, f.Scenario, "a", f.markers...))
		// With these, the packs have too many live bytes for a routine compaction.
		f.SendConcurrently("a", 10, func(int) scenario.AttemptFunc { return f.NewCreate(history.NewFile(1 << 20)) })
		f.InjectFaults("start " + node)
		time.Sleep(40 * time.Second)
		require.Subset(t, []string{node}, listMarkerHolders(t, f.Scenario, "a", f.markers...), "a node has kept its watermark, and awaits its regular pass")
		f.requireTruthfulStatus()
	}, useFastReplacement(4))
}

func TestSnapshotFromBeforeTheFirstPassMakesAPurgePendingAgain(t *testing.T) {
	runSlowErasureTest(t, func(_ *testing.T, f *erasureFixture) {
		f.InjectFaults("snapshot a2")
		f.purgeEnvelope()
		f.requireTruthfulStatus()
		f.InjectFaults("rollback a2", "start a2")
		f.WaitForSuccess("a2", f.NewCreate(history.NewFile(100)))
		f.requireTruthfulStatus()
	})
}

func TestRestoreOfTheFilesAloneMakesAPurgePendingAgain(t *testing.T) {
	runSlowErasureTest(t, func(t *testing.T, f *erasureFixture) {
		const filesDirectory = virtualcluster.DataDirectory + "/files"
		node, snapshot := listMarkerHolders(t, f.Scenario, "a", f.markers...)[0], vfs.NewMem()
		require.NoError(t, f.Virtual.AccessDisks(node, func(disk vfs.FS) error {
			_, err := vfs.Clone(disk, snapshot, filesDirectory, filesDirectory)
			return err
		}))
		require.NotEmpty(t, scenario.FindMarkerFiles(snapshot, filesDirectory, f.markers...))
		f.purgeEnvelope()
		f.requireTruthfulStatus()
		f.InjectFaults("stop " + node)
		require.NoError(t, f.Virtual.AccessDisks(node, func(disk vfs.FS) error {
			removeErr := disk.RemoveAll(filesDirectory)
			_, err := vfs.Clone(snapshot, disk, filesDirectory, filesDirectory)
			return errors.Join(removeErr, err)
		}))
		f.InjectFaults("start " + node)
		f.WaitForSuccess(node, f.NewCreate(history.NewFile(100)))
		f.requireTruthfulStatus()
	})
}

// A repair withdraws the watermark only if the store's clock is past the stored search time.
func TestKillLeavesNoSearchTimeAheadOfTheStoreClock(t *testing.T) {
	runSlowErasureTest(t, func(t *testing.T, f *erasureFixture) {
		readSearchTime := func() time.Time {
			var stored struct {
				SearchTime time.Time `json:"search_time"`
			}
			require.NoError(t, f.Virtual.AccessDisks("a1", func(disk vfs.FS) error {
				content, err := atomicfile.ReadFile(disk, virtualcluster.DataDirectory+"/erasure")
				return errors.Join(err, json.Unmarshal(content, &stored))
			}))
			return stored.SearchTime
		}
		for deadline := time.Now().Add(slowErasureDeadline); readSearchTime().IsZero(); time.Sleep(100 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "a1 has stored no search")
		}
		searchTime := readSearchTime()
		f.InjectFaults("kill a1", "start a1")
		f.WaitForSuccess("a1", f.NewRead(f.envelopeID))
		require.WithinRange(t, readSearchTime(), searchTime.Add(-slowErasureDeadline), searchTime.Add(-time.Second), "the clock restarts at the last write of a file")
	})
}

func TestFrequentDiskReplacementsDoNotHoldBackTheErasureReport(t *testing.T) {
	runSlowErasureTest(t, func(t *testing.T, f *erasureFixture) {
		f.purgeEnvelope()
		for _, node := range []string{"a1", "a2", "a3"} {
			f.InjectFaults("wipe "+node, "start "+node)
			time.Sleep(55 * time.Second)
		}
		require.Nil(t, f.getErasureReport())
		f.requireNoMarkers()
		f.InjectFaults("wipe a1", "start a1")
		time.Sleep(15 * time.Second)
		require.Nil(t, f.getErasureReport(), "a new disk makes an erased purge pending")
	})
}

func TestShortRestartDoesNotRenewTheGracePeriodOfAPurgedFile(t *testing.T) {
	runSlowErasureTest(t, func(_ *testing.T, f *erasureFixture) {
		time.Sleep(longGracePeriod + 5*time.Second)
		f.InjectFaults("stop a1")
		f.WaitForSuccess("b", f.NewCreate(history.NewFile(100))) // Its record blocks the queues of candidates.
		f.WaitForSuccess("b", f.NewPurge(f.envelopeID))
		purgeTime := time.Now()
		time.Sleep(4 * time.Second)
		f.InjectFaults("start a1")
		time.Sleep(time.Until(purgeTime.Add(erasureDeadline)))
		f.requireNoMarkers()
	}, useDeadlineBelowGracePeriod)
}

// requireErasureAfterDiskReplacements replaces the disks of nodes in turn, after the grace period and directly before the purge.
func requireErasureAfterDiskReplacements(t *testing.T, nodes ...string) {
	runSlowErasureTest(t, func(t *testing.T, f *erasureFixture) {
		time.Sleep(longGracePeriod + 5*time.Second)
		for _, node := range nodes {
			f.InjectFaults("wipe "+node, "start "+node)
			f.WaitForRecovery()
		}
		f.WaitForSuccess("b", f.NewPurge(f.envelopeID))
		time.Sleep(erasureDeadline)
		for _, site := range history.Sites {
			require.Empty(t, f.findMarkerFiles(site, f.markers...), "the file has missed its deadline")
		}
	}, useDeadlineBelowGracePeriod)
}

func TestDiskReplacementDoesNotRenewTheGracePeriodOfAPurgedFile(t *testing.T) {
	requireErasureAfterDiskReplacements(t, "a1")
}

func TestTwoDiskReplacementsDoNotRenewTheGracePeriodOfAPurgedFile(t *testing.T) {
	knownbug.ExpectFailure(t, "QE2", "the file has missed its deadline")
	requireErasureAfterDiskReplacements(t, "a1", "a2")
}

func TestSiteWithoutLeadersDoesNotReportAnErasure(t *testing.T) {
	runSlowErasureTest(t, func(t *testing.T, f *erasureFixture) {
		f.purgeEnvelope()
		f.InjectFaults("kill b")
		report := f.WaitForErasureReport("site b is silent", func(report *diagnostics.Report) bool { return report.Sites[1].Shards.Led == 0 })
		require.NotNil(t, report.Sites[1].Erasure)
		f.InjectFaults("start b")
	})
}
