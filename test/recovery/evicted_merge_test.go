package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func withFrequentCleanupRounds(options *testcluster.Options) {
	options.FileGracePeriod, options.GCInterval = time.Second, time.Second
}

func withImmediateEviction(options *testcluster.Options) {
	withFrequentCleanupRounds(options)
	options.ArchiveAfter = new(time.Duration)
}

func (f *fixture) waitUntilEvicted() {
	f.t.Helper()
	for _, site := range history.Sites {
		f.WaitForStatus(site, "has evicted its files", func(status client.SiteStatus) bool {
			return history.IsRepaired(status) && status.FilesStored == 0
		})
	}
}

// runAtEachSiteAlone calls check for each site while the other is killed.
func (f *fixture) runAtEachSiteAlone(check func(site string)) {
	for _, site := range history.Sites {
		f.WaitForRecovery()
		f.InjectFaults("kill " + history.GetPeerSite(site))
		check(site)
		f.InjectFaults("start " + history.GetPeerSite(site))
	}
}

func TestMergeKeepsEvictedEnvelopesAndTheirReceipts(t *testing.T) {
	f := startFixture(t, withImmediateEviction)
	finishEnvelopes := func() {
		envelopeIDs := f.createEnvelopes("a", 24)
		f.SendConcurrently("a", len(envelopeIDs), func(index int) scenario.AttemptFunc { return f.NewAction(envelopeIDs[index], client.StepVoid) })
	}
	finishEnvelopes()
	f.waitUntilEvicted()
	f.InjectFaults("kill b", "kill a3")
	finishEnvelopes()
	f.waitForArchivedCount("a", 48)
	f.InjectFaults("kill a", "wipe a2", "wipe a3", "start a", "start b")
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	for _, site := range history.Sites {
		f.waitForArchivedCount(site, 48)
	}
	f.requireRecovery() // This also repeats the writes.
	f.runAtEachSiteAlone(func(site string) { f.requireServed(site) })
}

// Both sites evict one branch. The other is on a disk that returns afterwards.
func TestForkOfAnEvictedEnvelopeKeepsTheFilesOfBothBranches(t *testing.T) {
	f := startFixture(t, withImmediateEviction)
	var envelopeIDs []string
	var files []history.File
	addFile := func() history.File {
		files = append(files, history.NewFile(scenario.SmallFileSize))
		return files[len(files)-1]
	}
	for range 2 {
		envelopeIDs = append(envelopeIDs, f.WaitForSuccess("a", f.NewCreate(addFile())).EnvelopeID)
	}
	f.InjectFaults("kill b")
	var voids, seals []*history.Operation
	for _, id := range envelopeIDs {
		voids = append(voids, f.WaitForSuccess("a", f.NewAction(id, client.StepVoid)))
	}
	f.InjectFaults("unmount a", "start b")
	f.declareDestroyed("a")
	var signatures []scenario.AttemptFunc
	for index, id := range envelopeIDs {
		signatures = append(signatures, f.NewAction(id, client.StepSign, addFile()))
		f.WaitForSuccess("b", signatures[index])
		seals = append(seals, f.WaitForSuccess("b", f.newSignature(id, "p2")))
	}
	f.InjectFaults("start a")
	f.WaitForRecovery()
	for _, site := range history.Sites {
		f.waitForCommand("site", "acknowledge-loss", site)
	}
	f.waitUntilEvicted()

	f.InjectFaults("remount a1", "start a1")
	f.WaitForRecovery()
	f.InjectFaults("remount a2", "start a2")
	for _, id := range envelopeIDs {
		f.waitUntilForked("a", f.NewRead(id))
		f.waitUntilForked("b", f.NewRead(id))
	}
	f.WaitForRecovery()
	f.resolveFork(envelopeIDs[0], voids[0], history.Sites...)
	f.resolveFork(envelopeIDs[1], seals[1], history.Sites...)
	f.WaitForRecovery()
	f.InjectFaults("wipe b", "start b")
	f.runAtEachSiteAlone(func(site string) {
		require.Equal(t, voids[0].Result.StepHash, f.WaitForSuccess(site, f.NewRead(envelopeIDs[0])).Result.StepHash)
		require.Equal(t, 2, f.WaitForSuccess(site, signatures[1]).Result.Version)
		for _, file := range files {
			f.WaitForSuccess(site, f.NewDownload(file))
		}
	})
}
