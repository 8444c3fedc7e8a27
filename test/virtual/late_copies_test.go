package virtual

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func listMarkerHolders(t *testing.T, s *scenario.Scenario, site string, markers ...[]byte) (holders []string) {
	for _, node := range s.File.Nodes {
		if node.Site == site && len((&erasureFixture{Scenario: s, t: t}).findMarkerFiles(node.Name, markers...)) > 0 {
			holders = append(holders, node.Name)
		}
	}
	return holders
}

func TestWriteOnADelayedConnectionDoesNotReviveAFile(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.WaitForSuccess("a1", s.NewUpload(history.NewFile(scenario.SmallFileSize)))
		s.InjectFaults("hold bulk")
		file := history.NewFile(scenario.SmallFileSize)
		s.SendOnce("a1", s.NewUpload(file))
		s.WaitUntil("both sites have deleted the file", func() error { return checkNotFound(s.SendOnce("a1", s.NewDownload(file))) })
		s.InjectFaults("heal")
		for range 20 {
			time.Sleep(200 * time.Millisecond)
			require.NotEqual(t, http.StatusOK, s.SendOnce("b1", s.NewDownload(file)).Status, "the deleted file is served")
		}
	}, useOneShard, func(options *testcluster.Options) { options.FileGracePeriod = 30 * time.Second }) // The resends end earlier.
}

func TestUploadKeepsItsProofThroughRepairsInACut(t *testing.T) {
	for _, size := range []int{scenario.SmallFileSize, 2 << 20} {
		t.Run(fmt.Sprintf("%d bytes", size), func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				file := history.NewFile(size)
				s.WaitForSuccess("a1", s.NewUpload(file))
				replaceDisks := func(nodes ...string) {
					for _, fault := range []string{"wipe ", "start "} {
						for _, node := range nodes {
							s.InjectFaults(fault + node)
						}
					}
					time.Sleep(20 * time.Second)
				}
				time.Sleep(time.Second) // The third copy arrives.
				holders := listMarkerHolders(t, s, "b", file.GetContent()[:32])
				require.Len(t, holders, 3)
				replaceDisks(holders[0])
				s.InjectFaults("cut a b")
				replaceDisks(holders[1:]...)
				s.InjectFaults("kill a", "heal")
				time.Sleep(5 * time.Second)
				download := s.SendOnce("b1", s.NewDownload(file))
				require.Equal(t, http.StatusOK, download.Status, "the upload has lost its proof: %s", download)
			}, useOneShard, scenario.WithoutCleanup, func(options *testcluster.Options) { options.NodesPerSite = 7 })
		})
	}
}

// The node that lacks the file completes its pass, while the three holders wait for cleanup.
func TestErasureIsNotReportedWhileANodeHasALateCopy(t *testing.T) {
	const deadline = 3 * time.Minute
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f := &erasureFixture{Scenario: s, t: t}
		voidedID := s.WaitForSuccess("a", s.NewCreate(history.NewFile(100))).EnvelopeID
		f.envelopeID = s.WaitForSuccess("a", s.NewCreate(history.NewFile(100))).EnvelopeID
		for _, id := range []string{voidedID, f.envelopeID} {
			s.WaitForSuccess("a", s.NewAction(id, client.StepVoid))
		}
		_, stop := f.purgeWithRepeats(func(_ string, file history.File) scenario.AttemptFunc { return f.newSignatureByHash(voidedID, file) })
		listHolders := func() []string { return listMarkerHolders(t, s, "a", f.markers...) }
		time.Sleep(deadline/3 + 15*time.Second)
		holders := listHolders()
		require.Len(t, holders, 3)
		for _, node := range []string{"a1", "a2", "a3", "a4"} {
			if node != holders[2] {
				s.InjectFaults("cut " + holders[2] + " " + node)
			}
		}
		s.WaitUntil("the fourth node has a copy", func() error {
			if holders := listHolders(); len(holders) < 4 {
				return fmt.Errorf("the holders are %v", holders)
			}
			return nil
		})
		s.InjectFaults("heal")
		stop()
		s.WaitForErasureReport("site a has erased the purges", func(report *diagnostics.Report) bool { return report.Sites[0].Erasure == nil })
		require.Empty(t, listHolders(), "the erasure is reported too early")
	}, useFastReplacement(4), func(options *testcluster.Options) {
		options.FileGracePeriod, options.EraseWithin = erasureGracePeriod, deadline
	})
}
