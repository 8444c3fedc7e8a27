package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// requireShortWaits sends requestCount requests right after faults, when no node is degraded yet.
func requireShortWaits(t *testing.T, s *scenario.Scenario, faults []string, requestCount int, limit time.Duration, newRequest func(int) scenario.AttemptFunc) {
	const entryNode, warmUpCount = "a2", 200
	s.SendConcurrently(entryNode, warmUpCount, newRequest) // They earn the budget of hedges.
	s.InjectFaults(faults...)
	var longestWait time.Duration
	for index := range requestCount {
		operation := s.SendOnce(entryNode, newRequest(index))
		require.True(t, operation.IsSuccess() && operation.Durability != client.SingleSite, "%s", operation)
		longestWait = max(longestWait, operation.End-operation.Start)
	}
	s.ReportTiming("longest wait", longestWait, limit)
	s.InjectFaults("resume a", "resume b")
	s.FinishScenario()
}

func withFiveNodes(options *testcluster.Options) { options.NodesPerSite = 5 }

// An upload that waits for a slow node takes over 250 ms.
func TestUploadsBypassASlowNodeBeforeItsVerdict(t *testing.T) {
	for name, test := range map[string]struct {
		faults   []string
		fileSize int
		limit    time.Duration
	}{
		"partner":            {[]string{"slow b2 --bandwidth-mbit 2"}, 40_000, 200 * time.Millisecond},
		"two local copies":   {[]string{"slow-disk a1 300ms", "slow-disk a3 300ms"}, scenario.SmallFileSize, 100 * time.Millisecond},
		"lookup for the 201": {[]string{"slow a1 300ms"}, scenario.SmallFileSize, 100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				requireShortWaits(t, s, test.faults, 8, test.limit, func(int) scenario.AttemptFunc { return s.NewUpload(history.NewFile(test.fileSize)) })
			}, scenario.WithoutCleanup, withFiveNodes)
		})
	}
}

// Node a1 answers lookups as fast as the others, but needs 100 ms for a file.
func TestDownloadsBypassASlowNodeBeforeItsVerdict(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		files := make([]history.File, 40)
		s.SendConcurrently("a", len(files), func(index int) scenario.AttemptFunc {
			files[index] = history.NewFile(250_000)
			return s.NewUpload(files[index])
		})
		requireShortWaits(t, s, []string{"slow a1 --bandwidth-mbit 20"}, 200, 50*time.Millisecond,
			func(index int) scenario.AttemptFunc { return s.NewDownload(files[index%len(files)]) })
	}, scenario.WithoutCleanup, withFiveNodes)
}

// No verdict covers one slow route, and the budget of hedges covers few of its files.
func TestUploadsLeaveASlowRouteToTheOtherSite(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		const uploadCount = 100
		newUpload := func(int) scenario.AttemptFunc { return s.NewUpload(history.NewFile(scenario.SmallFileSize)) }
		s.SendConcurrently("a2", uploadCount, newUpload)
		s.InjectFaults("delay a2 b2 60ms --one-way")
		lateCount := 0
		for index := range uploadCount {
			if upload := s.WaitForSuccess("a2", newUpload(index)); upload.End-upload.Start > 50*time.Millisecond {
				lateCount++
			}
		}
		require.Less(t, lateCount, uploadCount/3)
	}, scenario.WithoutCleanup)
}
