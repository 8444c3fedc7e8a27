package recovery

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func TestFileOfARejectedRequestCountsAsOwed(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopes("a", 2)
	f.signEnvelopes("a", envelopeIDs[:1], signerIDs...)
	f.InjectFaults("kill b")
	f.WaitForStatus("a", "has taken over", func(status client.SiteStatus) bool { return status.ShardsTakenOver == status.ShardsTotal })
	file := history.NewFile(scenario.SmallFileSize)
	require.Equal(t, http.StatusConflict, f.WaitForAnswer("a", f.NewAction(envelopeIDs[0], client.StepSign, file)).Status)
	f.WaitForSuccess("a", f.NewAction(envelopeIDs[1], client.StepSign, file))

	f.InjectFaults("hold bulk", "start b")
	f.WaitForStatus("b", "counts the file", func(status client.SiteStatus) bool {
		return status.FilesOwed == 1 && status.BytesOwed == scenario.SmallFileSize
	})
}

func TestPurgeEndsTheFindingOfALostFile(t *testing.T) {
	f := startFixture(t, func(options *testcluster.Options) {
		options.FileGracePeriod, options.GCInterval = time.Second, time.Second
	})
	document := history.NewFile(1<<20 + 1)
	id := f.WaitForSuccess("a", f.NewCreate(document)).EnvelopeID
	f.signEnvelopes("a", []string{id}, signerIDs...)
	f.WaitUntilHealthy()
	f.InjectFaults("stop a", "stop b")
	for _, site := range history.Sites {
		f.damageDiskFiles(site, "streamed/*/*.pack", os.Remove)
	}
	f.InjectFaults("start a", "start b")
	f.WaitForStatus("a", "reports the loss", func(status client.SiteStatus) bool { return status.FilesLost == 1 })

	f.WaitForSuccess("a", f.NewPurge(id))
	for _, site := range history.Sites {
		f.WaitForStatus(site, "has no lost file", func(status client.SiteStatus) bool {
			return status.FilesLost == 0 && status.State == client.StateInSync
		})
	}
}

func TestNodeThatMissedADeleteDoesNotServeTheFile(t *testing.T) {
	f := startFixture(t, func(options *testcluster.Options) {
		options.FileGracePeriod, options.GCInterval = time.Second, time.Second
	})
	document := history.NewFile(scenario.SmallFileSize)
	id := f.WaitForSuccess("a", f.NewCreate(document)).EnvelopeID
	f.signEnvelopes("a", []string{id}, signerIDs...)
	f.WaitUntilHealthy()
	f.InjectFaults("kill a2")
	f.WaitForSuccess("a", f.NewPurge(id))
	f.WaitUntil("the file is collected", func() error {
		if download := f.SendOnce("a1", f.NewDownload(document)); download.Status != http.StatusNotFound {
			return fmt.Errorf("%s", download)
		}
		return nil
	})

	f.InjectFaults("start a2")
	for _, node := range append([]string{"a2"}, allNodeNames...) {
		require.Equal(t, http.StatusNotFound, f.WaitForAnswer(node, f.NewDownload(document)).Status, node)
	}
}

// startWithMissedDelete returns a cluster in which a2 is down, and has the only copy of a purged document.
func startWithMissedDelete(t *testing.T) (f *fixture, purged, referenced history.File) {
	f = startFixture(t, func(options *testcluster.Options) {
		options.FileGracePeriod, options.GCInterval = 5*time.Second, time.Second
	})
	purged, referenced = history.NewFile(1<<20+1), history.NewFile(scenario.SmallFileSize) // A delete removes the bytes of a large file at once.
	f.WaitForSuccess("a", f.NewCreate(referenced))
	id := f.WaitForSuccess("a", f.NewCreate(purged)).EnvelopeID
	f.signEnvelopes("a", []string{id}, signerIDs...)
	for _, node := range allNodeNames {
		f.WaitForCopy(node, purged, func() {})
	}
	f.WaitForCopy("a2", referenced, func() {})
	f.InjectFaults("kill a2")
	f.WaitForSuccess("a", f.NewPurge(id))
	f.WaitUntil("only a2 has a copy", func() error {
		for _, node := range allNodeNames {
			if node != "a2" && len(f.FindCopies(node, purged)) > 0 {
				return fmt.Errorf("node %s has a copy", node)
			}
		}
		return nil
	})
	return f, purged, referenced
}

func (f *fixture) requireUnknownFile(t *testing.T, file history.File) {
	for _, node := range allNodeNames {
		require.Equal(t, http.StatusUnprocessableEntity, f.WaitForAnswer(node, f.newCreateByHash(file)).Status, node)
		require.Equal(t, http.StatusNotFound, f.WaitForAnswer(node, f.NewDownload(file)).Status, node)
	}
}

func TestPurgedFileStaysUnknownAfterTheDeletingNodesRestart(t *testing.T) {
	f, purged, _ := startWithMissedDelete(t)
	f.InjectFaults("stop a1", "stop a3", "start a")
	f.WaitUntilHealthy()
	f.requireUnknownFile(t, purged)
}

// At site a only a reference then distinguishes the two files.
func TestPurgedFileStaysUnknownAfterTheDeletingNodesLoseTheirFiles(t *testing.T) {
	f, purged, referenced := startWithMissedDelete(t)
	f.InjectFaults("stop a1", "stop a3", "wipe a3")
	require.NoError(t, os.RemoveAll(filepath.Join(f.GetNode("a1").DataDirectory, "files")))
	f.InjectFaults("start a")
	f.WaitForCopy("a3", referenced, func() {})
	f.requireUnknownFile(t, purged)

	f.WaitUntilHealthy()
	f.InjectFaults("kill b")
	for _, node := range allNodeNames[:3] {
		f.WaitForSuccess(node, f.NewDownload(referenced))
	}
}

func TestRestoredSiteCollectsTheFilesOfEnvelopesPurgedSince(t *testing.T) {
	f := startFixture(t, func(options *testcluster.Options) {
		options.FileGracePeriod, options.GCInterval = time.Second, time.Second
	})
	waitUntilCollected := func(file history.File) {
		f.WaitUntil("no node has a copy", func() error {
			for _, node := range allNodeNames {
				if len(f.FindCopies(node, file)) > 0 {
					return fmt.Errorf("node %s has a copy", node)
				}
			}
			return nil
		})
	}
	// A delete removes the bytes of a file over 1 MiB at once.
	document, laterUpload := history.NewFile(1<<20+1), history.NewFile(1<<20+1)
	id := f.WaitForSuccess("a", f.NewCreate(document)).EnvelopeID
	f.signEnvelopes("a", []string{id}, signerIDs...)
	f.WaitForSuccess("a", f.NewUpload(laterUpload))
	waitUntilCollected(laterUpload) // The cleanup cursors are then past document.
	siteNodes := allNodeNames[3:]
	f.InjectFaults("stop b")
	f.injectFaultOnEach("snapshot", siteNodes)
	f.InjectFaults("start b")
	f.WaitForSuccess("a", f.NewPurge(id))
	waitUntilCollected(document)
	f.WaitUntilHealthy()

	f.InjectFaults("stop b")
	f.injectFaultOnEach("rollback", siteNodes)
	f.InjectFaults("start b")
	waitUntilCollected(document)
	for _, site := range history.Sites {
		require.Equal(t, http.StatusNotFound, f.WaitForAnswer(site, f.NewDownload(document)).Status, site)
	}
}
