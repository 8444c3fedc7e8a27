package virtual

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/archive/objectstore/objectstoretest"
	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// settlingDuration covers two comparisons between the sites, and several cleanup rounds.
const settlingDuration = 25 * time.Second

type evictionFixture struct{ *archiverFixture }

func runEvictionTest(t *testing.T, test func(*testing.T, evictionFixture), adjustments ...func(*testcluster.Options)) {
	t.Helper()
	adjustments = append([]func(*testcluster.Options){withArchiveAfter(0), func(options *testcluster.Options) { options.ShardCount = 4 }}, adjustments...)
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		test(t, evictionFixture{f})
		f.FinishWithEachSiteAlone()
		evictionFixture{f}.requireNoLostFile()
	}, adjustments...)
}

func blockStoreOperation(ctx context.Context, _, _ string) error {
	<-ctx.Done()
	return ctx.Err()
}

func (f evictionFixture) setStoreFault(fault objectstoretest.Fault, sites ...string) {
	for _, site := range sites {
		f.Virtual.GetArchiveStore(site).SetFault(fault)
	}
}

// watchStore returns a channel that is closed at the next operation of that kind on a bundle of site.
func (f evictionFixture) watchStore(site, operation string) <-chan struct{} {
	started := make(chan struct{})
	notify := sync.OnceFunc(func() { close(started) })
	f.setStoreFault(func(_ context.Context, actual, key string) error {
		if actual == operation && key != sitearchive.IdentityKey {
			notify()
		}
		return nil
	}, site)
	return started
}

func (f evictionFixture) countHotFiles(site string) int {
	return int(f.WaitForStatus(site, "answers", func(client.SiteStatus) bool { return true }).FilesStored)
}

func (f evictionFixture) waitForHotFileCount(count int) {
	f.t.Helper()
	for _, site := range history.Sites {
		f.WaitForStatus(site, "has the expected number of hot files", func(status client.SiteStatus) bool { return int(status.FilesStored) == count })
	}
}

// requireConstantHotTier requires that both sites stay in sync, and keep their number of hot files, for settlingDuration.
func (f evictionFixture) requireConstantHotTier(countAtA, countAtB int) {
	f.t.Helper()
	for startTime := time.Now(); time.Since(startTime) < settlingDuration; time.Sleep(time.Second) {
		for site, expected := range map[string]int{"a": countAtA, "b": countAtB} {
			status := f.WaitForStatus(site, "answers", func(client.SiteStatus) bool { return true })
			require.Equal(f.t, expected, int(status.FilesStored), "site %s", site)
			require.Equal(f.t, client.StateInSync, status.State, "site %s", site)
		}
	}
}

func (f evictionFixture) requireNoLostFile() {
	f.t.Helper()
	adminClient, err := clusterclient.NewAdminClient(f.File, f.File.OperatorToken)
	require.NoError(f.t, err)
	f.WaitUntil("site a answers the status request", func() error {
		report, err := clusterclient.GetFromAnyNode[diagnostics.Report](f.t.Context(), adminClient, f.File.GetURLs("a"), diagnostics.StatusPath)
		if err == nil {
			require.Zero(f.t, report.Sites[0].FilesLost+report.Sites[1].FilesLost)
		}
		return err
	})
}

// newReference is a create that names document only by its hash.
func (f evictionFixture) newReference(document history.File) scenario.AttemptFunc {
	request := f.Recorder.NewRequest(client.StepCreate)
	request.Parties, request.Files = workload.NewParties(2), []history.File{document}
	return f.NewWrite("", request)
}

// newBulkSend returns a row that has failed, if there is one.
func (f evictionFixture) newBulkSend(document history.File) scenario.AttemptFunc {
	rows := f.Recorder.NewBulkRows(5, workload.NewParties(1), []history.File{document})
	return func(target history.Target) *history.Operation {
		operations := f.Recorder.SendBulk(f.t.Context(), target, rows)
		return operations[max(slices.IndexFunc(operations, func(row *history.Operation) bool { return !row.IsSuccess() }), 0)]
	}
}

func (f evictionFixture) voidEnvelope(envelopeID string) {
	f.t.Helper()
	f.WaitForSuccess("a", f.NewAction(envelopeID, client.StepVoid))
}

// finishEnvelope creates and voids an envelope with document.
func (f evictionFixture) finishEnvelope(document history.File) (envelopeID string) {
	f.t.Helper()
	envelopeID = f.WaitForSuccess("a", f.NewCreate(document)).EnvelopeID
	f.voidEnvelope(envelopeID)
	return envelopeID
}

func (f evictionFixture) requireStatusCode(expected int, site string, attempt scenario.AttemptFunc) *history.Operation {
	f.t.Helper()
	operation := f.SendOnce(site, attempt)
	require.Equal(f.t, expected, operation.Status, "%s", operation)
	return operation
}

// requireFastSigning leaves two hot files. Each step crosses the link at most four times.
func (f evictionFixture) requireFastSigning() {
	f.t.Helper()
	const maxLatency = 100 * time.Millisecond
	document := history.NewFile(scenario.SmallFileSize)
	create := f.requireStatusCode(http.StatusCreated, "a", f.NewCreate(document))
	for _, operation := range []*history.Operation{
		create, f.SendOnce("b", f.newReference(document)), f.SendOnce("b", f.NewAction(create.EnvelopeID, client.StepSign, document.AppendBytes(100))),
	} {
		require.Equal(f.t, client.TwoSite, operation.Durability, "%s", operation)
		require.Less(f.t, operation.End-operation.Start, maxLatency, "%s", operation)
	}
}
