package virtual

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// rebuiltEnvelopeCount envelopes with one file each fill enough pages for a seeding of over 5 s at the slow site.
const rebuiltEnvelopeCount = 3000

func withOneShard(options *testcluster.Options) { options.ShardCount = 1 }

func readClusterLog(t *testing.T, s *scenario.Scenario) string {
	log, err := os.ReadFile(filepath.Join(s.Directory, "logs", "cluster.log"))
	require.NoError(t, err)
	return string(log)
}

func countLogLines(t *testing.T, s *scenario.Scenario, text string) int {
	return strings.Count(readClusterLog(t, s), text)
}

// findDetachedLeader returns the node of site a that has logged the last transition, which must have left the shard detached.
func findDetachedLeader(t *testing.T, s *scenario.Scenario) string {
	transitions := regexp.MustCompile(`(a\d)#.*"shard transition".* is_detached=(\w+)`).FindAllStringSubmatch(readClusterLog(t, s), -1)
	require.NotEmpty(t, transitions)
	last := transitions[len(transitions)-1]
	require.Equal(t, "true", last[2])
	return last[1]
}

// startSlowRebuild returns once site b, on empty disks, has begun its seeding. countRestarts counts later beginnings.
func startSlowRebuild(t *testing.T, s *scenario.Scenario) (countRestarts func() int) {
	const startMessage = "seeding the shard from the peer site"
	s.SendConcurrently("a", rebuiltEnvelopeCount, func(int) scenario.AttemptFunc { return s.NewCreate(history.NewFile(64)) })
	startCount := countLogLines(t, s, startMessage) + 1
	s.InjectFaults("wipe b", "start b", "slow b 250ms")
	s.WaitUntil("the seeding has begun", func() error {
		if countLogLines(t, s, startMessage) < startCount {
			return errors.New("no node has logged it")
		}
		return nil
	})
	return func() int { return countLogLines(t, s, startMessage) - startCount }
}

func TestRebuildOwesEachFileOnceAndComparesNoFiles(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		startSlowRebuild(t, s)
		s.WaitForStatus("b", "is in sync", func(status client.SiteStatus) bool {
			require.LessOrEqual(t, int(status.FilesOwed), rebuiltEnvelopeCount)
			return status.State == client.StateInSync
		})
		require.Zero(t, countLogLines(t, s, "this site lacks files that the peer site holds"))
	}, withOneShard)
}

func TestSeedingResumesAfterTheRebuiltSiteRestarts(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		countRestarts := startSlowRebuild(t, s)
		time.Sleep(2 * time.Second) // some of the pages
		s.InjectFaults("resume b", "power-off b")
		time.Sleep(time.Minute)
		s.InjectFaults("start b")
		s.WaitForState("b", client.StateInSync)
		require.Zero(t, countRestarts())
		require.Positive(t, countLogLines(t, s, "resuming the seeding"))
		s.InjectFaults("kill a")
		s.AuditSite("b")
		s.CheckHistory()
	}, withOneShard)
}

func TestSeedingResumesAfterTheSendingLeaderFails(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		countRestarts := startSlowRebuild(t, s)
		time.Sleep(2 * time.Second) // some of the pages
		s.CreateBacklog("a", 20, 64)
		leader := findDetachedLeader(t, s)
		s.InjectFaults("kill " + leader)
		s.CreateBacklog("a", 20, 64)
		s.InjectFaults("resume b", "start "+leader)
		s.WaitForState("b", client.StateInSync)
		require.Zero(t, countRestarts())
		s.InjectFaults("kill a")
		s.AuditSite("b")
		s.CheckHistory()
	}, withOneShard)
}
