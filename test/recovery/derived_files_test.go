package recovery

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

const (
	baseSize, appendedSize = 32 << 10, 4 << 10
	shortGracePeriod       = time.Second
)

func withContinuousCleanup(nodesPerSite int) func(*testcluster.Options) {
	return func(options *testcluster.Options) {
		options.NodesPerSite, options.ShardCount = nodesPerSite, 4
		options.FileGracePeriod, options.GCInterval = shortGracePeriod, 200*time.Millisecond
	}
}

func deriveFile(base history.File) history.File {
	return base.AppendBytes(appendedSize + rand.IntN(appendedSize)).OmitBase(base)
}

func (f *fixture) voidAndPurge(site string, envelopeIDs ...string) {
	f.t.Helper()
	f.SendConcurrently(site, len(envelopeIDs), func(index int) scenario.AttemptFunc { return f.NewAction(envelopeIDs[index], client.StepVoid) })
	f.SendConcurrently(site, len(envelopeIDs), func(index int) scenario.AttemptFunc { return f.NewPurge(envelopeIDs[index]) })
}

// waitForCleanup returns once each site has completed a round that began one grace period after the call.
func (f *fixture) waitForCleanup() {
	f.t.Helper()
	time.Sleep(shortGracePeriod)
	for _, site := range history.Sites {
		before := f.WaitForStatus(site, "answers", func(client.SiteStatus) bool { return true }).GCRoundsCompleted
		f.WaitForStatus(site, "has completed a round", func(status client.SiteStatus) bool { return status.GCRoundsCompleted >= before+2 })
	}
}

func (f *fixture) waitForFileCount(expected int) {
	f.t.Helper()
	for _, site := range history.Sites {
		f.WaitForStatus(site, fmt.Sprintf("stores %d files", expected), func(status client.SiteStatus) bool { return status.FilesStored == int64(expected) })
	}
}

// storeDependents returns count derived files and the envelopes that list them. No envelope lists their bases.
func (f *fixture) storeDependents(count int) (files []history.File, envelopeIDs []string) {
	f.t.Helper()
	createAll := func(documents []history.File) (createdIDs []string) {
		for _, create := range f.SendConcurrently("a", count, func(index int) scenario.AttemptFunc { return f.NewCreate(documents[index]) }) {
			createdIDs = append(createdIDs, create.EnvelopeID)
		}
		return createdIDs
	}
	var bases []history.File
	for index := range count {
		bases = append(bases, history.NewFile(baseSize))
		files = append(files, deriveFile(bases[index]))
	}
	holders := createAll(bases)
	envelopeIDs = createAll(files)
	f.voidAndPurge("a", holders...)
	f.waitForCleanup()
	f.waitForFileCount(2 * count)
	return files, envelopeIDs
}

func TestBasesGoWithTheirLastDependentWhileANodeIsDown(t *testing.T) {
	const count = 20
	f := startFixture(t, withContinuousCleanup(3))
	files, envelopeIDs := f.storeDependents(count)
	f.InjectFaults("kill a3")
	f.voidAndPurge("b", envelopeIDs[count/2:]...)
	f.waitForFileCount(count)

	// A whole upload frees a base too.
	f.WaitForSuccess("b", f.NewUpload(files[0].AppendBytes(0)))
	f.InjectFaults("start a3")
	f.WaitUntilHealthy()
	f.waitForFileCount(count - 1)
	f.requireRecovery()
	f.voidAndPurge("a", envelopeIDs[:count/2]...)
	f.waitForFileCount(0)
}

func TestSiteThatLosesHalfItsDisksFetchesUnreferencedBases(t *testing.T) {
	f := startFixture(t, withContinuousCleanup(6))
	files, _ := f.storeDependents(100)
	f.InjectFaults("stop b")
	for _, node := range []string{"b1", "b2", "b3", "b5"} {
		f.removeFileStores(node)
	}
	f.InjectFaults("start b")
	f.WaitForState("b", client.StateInSync)
	f.InjectFaults("kill a")
	f.SendConcurrently("b", len(files), func(index int) scenario.AttemptFunc { return f.NewDownload(files[index]) })
	f.requireRightAnswers()
}

func TestLostBaseMakesItsDependentsLostUntilAnUpload(t *testing.T) {
	f := startFixture(t)
	base := history.NewFile(baseSize)
	f.WaitForSuccess("a", f.NewUpload(base))
	files := []history.File{deriveFile(base), base.AppendBytes(1).OmitBase(base)}
	var envelopeIDs []string
	for _, file := range files {
		envelopeIDs = append(envelopeIDs, f.WaitForSuccess("a", f.NewCreate(file)).EnvelopeID)
	}
	for _, node := range allNodeNames {
		f.WaitForCopy(node, base, func() {})
	}
	f.InjectFaults("pause a", "pause b")
	f.DamageCopies(base, scenario.CorruptCopy, allNodeNames...)
	f.InjectFaults("resume a", "resume b")
	f.waitUntilAttached()
	f.requireRetryable(f.NewRead(envelopeIDs[0]), f.NewDownload(files[0]))
	f.WaitForStatus("a", "has missed all three files", func(status client.SiteStatus) bool { return status.FilesLost == 3 })
	f.requireRetryable(f.NewAction(envelopeIDs[1], client.StepView))

	f.WaitForSuccess("a", f.NewUpload(files[0].AppendBytes(0)))
	f.signEnvelopes("b", envelopeIDs[:1], signerIDs...)
	f.requireRetryable(f.NewRead(envelopeIDs[1]))
	f.WaitForSuccess("b", f.NewUpload(base))
	f.signEnvelopes("a", envelopeIDs[1:], signerIDs...)
	for _, site := range history.Sites {
		f.WaitForStatus(site, "misses no file", func(status client.SiteStatus) bool { return status.FilesLost == 0 })
	}
	f.requireRecovery()
}

// A node that was down during a delete leaves the same state: derived copies of a file that does not exist.
func TestDerivedCopyWithoutItsBaseIsAnUnknownBase(t *testing.T) {
	f := startFixture(t)
	original := history.NewFile(baseSize)
	base := deriveFile(original)
	stored := deriveFile(base)
	f.WaitForSuccess("a", f.NewUpload(original))
	f.WaitForSuccess("a", f.NewUpload(base))
	for _, node := range allNodeNames {
		f.WaitForCopy(node, original, func() {})
	}
	f.InjectFaults("pause a", "pause b")
	f.DamageCopies(original, scenario.CorruptCopy, allNodeNames...)
	f.InjectFaults("resume a", "resume b")
	f.waitUntilAttached()
	require.Equal(t, http.StatusNotFound, f.WaitForAnswer("a", f.NewDownload(base)).Status)

	require.Equal(t, http.StatusUnprocessableEntity, f.WaitForAnswer("a", f.NewUpload(deriveFile(base))).Status)
	require.Equal(t, http.StatusUnprocessableEntity, f.WaitForAnswer("b", f.NewCreate(deriveFile(base))).Status)
	f.WaitForSuccess("a", f.NewUpload(stored.AppendBytes(0)))
	f.WaitForSuccess("a", f.NewUpload(stored))
}

// sendUntilFinal alternates between the sites. Unlike WaitForAnswer, it may be called from any goroutine.
func (f *fixture) sendUntilFinal(attempt scenario.AttemptFunc) *history.Operation {
	for index, start := rand.IntN(2), time.Now(); ; index++ {
		if operation := f.SendOnce(history.Sites[index%2], attempt); !operation.IsRetryable() || time.Since(start) > testcluster.Timeout {
			return operation
		}
		time.Sleep(probeInterval)
	}
}

// raceDependentWithCleanup creates an envelope for a derived file at about the time when cleanup deletes its base.
func (f *fixture) raceDependentWithCleanup() *history.Operation {
	base := history.NewFile(baseSize)
	f.sendUntilFinal(f.NewUpload(base))
	time.Sleep(shortGracePeriod + rand.N(shortGracePeriod))
	return f.sendUntilFinal(f.NewCreate(deriveFile(base)))
}

func TestDependentsAppearWhileTheirBasesAreCollectedMovedAndOwed(t *testing.T) {
	const senderCount = 12
	f := startFixture(t, withContinuousCleanup(4), func(options *testcluster.Options) { options.ReplaceAfter = 3 * time.Second })
	var created sync.Map
	f.StopLoad = f.RunInBackground(func(ctx context.Context) {
		var senders sync.WaitGroup
		defer senders.Wait()
		for range senderCount {
			senders.Go(func() {
				for ctx.Err() == nil {
					if create := f.raceDependentWithCleanup(); create.IsSuccess() {
						created.Store(create.EnvelopeID, nil)
					}
				}
			})
		}
	})
	f.waitForCleanup()
	f.InjectFaults("kill a2")
	f.WaitForStatus("a", "has moved the node's files", func(status client.SiteStatus) bool { return status.NodesUp == 3 && status.UnderReplicated == 0 })
	f.InjectFaults("start a2", "wipe b3", "start b3")
	f.WaitUntilHealthy()
	f.InjectFaults("cut a b")
	f.WaitForState("a", client.StateAlone)
	time.Sleep(2 * shortGracePeriod)
	f.InjectFaults("heal")
	f.waitForCleanup()
	f.StopLoad()
	f.waitForCleanup()

	var envelopeIDs []string
	for id := range created.Range {
		envelopeIDs = append(envelopeIDs, id.(string))
	}
	require.NotEmpty(t, envelopeIDs)
	f.WaitUntilHealthy()
	creates := f.ListOperations(0, func(operation *history.Operation) bool { return operation.Request != nil && operation.IsSuccess() })
	f.InjectFaults("cut a b")
	for _, site := range history.Sites {
		f.SendConcurrently(site, len(creates), func(index int) scenario.AttemptFunc { return f.NewDownload(creates[index].Request.Files[0]) })
	}
	f.InjectFaults("heal")
	f.requireRecovery()
	f.voidAndPurge("a", envelopeIDs...)
	f.waitForFileCount(0)
}
