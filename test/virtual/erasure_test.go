package virtual

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/internal/domain/archiveapi"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
	"serafin.example/store/test/virtualcluster"
)

const erasureGracePeriod, erasureDeadline = 3 * time.Second, 18 * time.Second

// erasureFixture has a voided envelope with markers in its party and its own file. Another envelope shares its document.
type erasureFixture struct {
	*scenario.Scenario
	t                 *testing.T
	envelopeID, email string
	markers           [][]byte
	sharedFile        history.File
}

func runErasureTest(t *testing.T, nodesPerSite int, test func(*testing.T, *erasureFixture)) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f := &erasureFixture{Scenario: s, t: t, sharedFile: history.NewFile(scenario.SmallFileSize)}
		name, mailbox, ownFile := rand.Text(), strings.ToLower(rand.Text()), history.NewFile(scenario.SmallFileSize)
		f.markers = [][]byte{[]byte(name[4:20]), []byte(mailbox[4:20]), ownFile.GetContent()[:32]}
		request := s.Recorder.NewRequest(client.StepCreate)
		request.Parties, request.Files, request.IsMultipart = workload.NewParties(2), []history.File{f.sharedFile}, true
		request.Parties[0].Name, request.Parties[0].Email = name, mailbox+"@example.com"
		f.envelopeID, f.email = s.WaitForSuccess("a", s.NewWrite("", request)).EnvelopeID, request.Parties[0].Email
		s.WaitForSuccess("b", s.NewAction(f.envelopeID, client.StepSign, ownFile))
		s.WaitForSuccess("a", s.NewAction(f.envelopeID, client.StepVoid))
		s.WaitForSuccess("a", s.NewCreate(f.sharedFile))
		for _, marker := range f.markers {
			require.NotEmpty(t, f.findMarkerFiles("a", marker))
			require.NotEmpty(t, f.findMarkerFiles("b", marker))
		}
		test(t, f)
		for _, site := range history.Sites {
			s.WaitForSuccess(site, s.NewDownload(f.sharedFile))
		}
	}, func(options *testcluster.Options) {
		options.NodesPerSite, options.ShardCount = nodesPerSite, 2
		options.FileGracePeriod, options.GCInterval, options.EraseWithin = erasureGracePeriod, time.Second, erasureDeadline
	})
}

func (f *erasureFixture) findMarkerFiles(target string, markers ...[]byte) (paths []string) {
	require.NoError(f.t, f.Virtual.AccessDisks(target, func(disk vfs.FS) error {
		paths = append(paths, scenario.FindMarkerFiles(disk, virtualcluster.DataDirectory, markers...)...)
		return nil
	}))
	return paths
}

func (f *erasureFixture) purgeEnvelope() {
	f.WaitForSuccess("b", f.NewPurge(f.envelopeID))
	f.WaitForErasureReport("both sites report the purge", func(report *diagnostics.Report) bool {
		return report.Sites[0].Erasure != nil && report.Sites[1].Erasure != nil
	})
}

func (f *erasureFixture) requireNoMarkers() {
	f.t.Helper()
	for _, site := range history.Sites {
		require.Empty(f.t, f.findMarkerFiles(site, f.markers...), "site %s", site)
	}
}

// requireErasureOnceReported checks that the status is not ahead of the disks.
func (f *erasureFixture) requireErasureOnceReported() {
	f.t.Helper()
	f.WaitUntilErasureIsReported()
	f.requireNoMarkers()
}

func TestIdleClusterErasesAPurgedEnvelopeByTheDeadline(t *testing.T) {
	runErasureTest(t, 3, func(_ *testing.T, f *erasureFixture) {
		// With these, the pack has too many live bytes for a routine compaction.
		f.SendConcurrently("a", 10, func(int) scenario.AttemptFunc { return f.NewCreate(history.NewFile(1 << 20)) })
		deadline := time.Now().Add(erasureGracePeriod + erasureDeadline)
		f.purgeEnvelope()
		time.Sleep(time.Until(deadline))
		f.requireNoMarkers()
		f.requireErasureOnceReported()
	})
}

func TestDeadNodeDelaysTheErasureUntilItReturns(t *testing.T) {
	runErasureTest(t, 4, func(t *testing.T, f *erasureFixture) {
		node := "a2"
		if len(f.findMarkerFiles(node, f.markers[0])) == 0 {
			node = "a3"
		}
		f.InjectFaults("kill " + node)
		f.purgeEnvelope()
		time.Sleep(time.Minute)
		report := f.WaitForErasureReport("the erasure is late", func(report *diagnostics.Report) bool {
			return report.Sites[0].Erasure != nil && report.Sites[0].Erasure.IsLate
		})
		require.Regexp(t, "erasure_late[^}]*node "+node+" is down", fmt.Sprint(report.Findings))
		require.Nil(t, report.Sites[1].Erasure)
		require.ElementsMatch(t, f.findMarkerFiles(node, f.markers...), f.findMarkerFiles("a", f.markers...), "a live node has markers")
		f.InjectFaults("start " + node)
		f.requireErasureOnceReported()
	})
}

func TestErasureCoversARestoredDiskAndItsQuarantine(t *testing.T) {
	runErasureTest(t, 3, func(t *testing.T, f *erasureFixture) {
		f.InjectFaults("snapshot a2")
		f.purgeEnvelope()
		f.requireErasureOnceReported()
		f.InjectFaults("rollback a2")
		require.NotEmpty(t, f.findMarkerFiles("a2", f.markers...))
		f.InjectFaults("start a2")
		time.Sleep(erasureGracePeriod + erasureDeadline)
		f.requireNoMarkers()
	})
}

func TestUnattachedArchiveDelaysTheErasure(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		api := f.NewUnrecordedClient("a")
		marked, err := scenario.CreateMarkedEnvelopes(t.Context(), api, scenario.MarkedSignature)
		require.NoError(t, err)
		f.envelopeIDs = marked.IDs
		for _, site := range history.Sites {
			f.WaitUntil("the archive is attached", func() error {
				return f.attachArchive(site, archiveapi.AttachRequest{Location: f.Virtual.GetArchiveLocation(site), ArchiveAfter: "0s", IsEvictionEnabled: new(false)})
			})
		}
		f.waitUntilArchived(history.Sites...)
		time.Sleep(3 * time.Second) // Site a learns of the archive from the periodic reports of site b.
		f.InjectFaults("wipe b", "start b")
		f.WaitForRecovery()
		require.NoError(t, marked.PurgeEnvelopes(t.Context(), api))
		time.Sleep(2 * erasureDeadline)
		f.WaitForErasureReport("site b awaits its archive", func(report *diagnostics.Report) bool {
			return report.Sites[1].Erasure != nil && report.Sites[1].Erasure.Obstacle == "the archive is not attached"
		})
		f.attachOwnArchives("b")
		f.WaitUntilErasureIsReported()
		require.Empty(t, searchCluster(t, f.Scenario, marked).Findings)
	}, func(options *testcluster.Options) { options.ShardCount, options.EraseWithin = 2, erasureDeadline })
}
