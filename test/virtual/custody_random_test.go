package virtual

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
	"serafin.example/store/test/virtualcluster"
)

// searchCluster covers the data directories and the archives.
func searchCluster(t *testing.T, s *scenario.Scenario, envelopes ...*scenario.MarkedEnvelopes) *scenario.MarkerSearch {
	search := scenario.NewMarkerSearch(envelopes...)
	for _, node := range s.File.Nodes {
		require.NoError(t, s.Virtual.AccessDisks(node.Name, func(disk vfs.FS) error {
			search.SearchFiles(node.Name+":", disk, virtualcluster.DataDirectory)
			return nil
		}))
	}
	for _, site := range history.Sites {
		require.NoError(t, search.SearchObjects(t.Context(), "archive "+site+":", s.Virtual.GetArchiveStore(site)))
	}
	return search
}

func TestErasureAndBackupUnderRandomFaults(t *testing.T) {
	runErasureAndBackupSchedules(t, "2-2", func(*testcluster.Options) {})
}

func TestErasureAndBackupUnderRandomFaultsWithEviction(t *testing.T) {
	runErasureAndBackupSchedules(t, "3-3", withArchiveAfter(0))
}

// runErasureAndBackupSchedules adds erasure passes every 6 s, purges of marked envelopes, and a following backup.
func runErasureAndBackupSchedules(t *testing.T, defaultSeeds string, adjust func(*testcluster.Options)) {
	runForEachSeed(t, defaultSeeds, func(t *testing.T, s *scenario.Scenario, seed uint64) {
		f, ctx := newBackupFixture(t), t.Context()
		clients := []*client.Client{s.NewUnrecordedClient("a"), s.NewUnrecordedClient("b")}
		kept, err := scenario.CreateMarkedEnvelopes(ctx, clients[0], scenario.MarkedSignature)
		require.NoError(t, err)
		var requestCount atomic.Int64
		f.store.SetFault(func(ctx context.Context, _, _ string) error {
			if count := requestCount.Add(1); count%997 == 0 {
				return errors.New("connection reset")
			} else if count%7 == 0 {
				return clock.Sleep(ctx, 50*time.Millisecond)
			}
			return nil
		})
		session := f.newQuietSession(s.Cluster)
		stopFollowing := s.RunInBackground(func(ctx context.Context) {
			if err := session.FollowCluster(ctx, backup.RunOptions{}, time.Second, func(_ backup.Report, err error) {
				if err != nil && (strings.Contains(err.Error(), "vanished") || strings.Contains(err.Error(), "is damaged")) {
					t.Error(err)
				}
			}); err != nil {
				t.Error(err)
			}
		})
		var purged []*scenario.MarkedEnvelopes
		stopPurging := s.RunInBackground(func(loopCtx context.Context) {
			for random := rand.New(rand.NewPCG(seed, 1)); loopCtx.Err() == nil; {
				marked, err := scenario.CreateMarkedEnvelopes(ctx, clients[random.IntN(2)], scenario.MarkedKind(len(purged))%scenario.MarkedKindCount)
				if time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond); err == nil {
					err = marked.PurgeEnvelopes(ctx, clients[random.IntN(2)])
				}
				if purged = append(purged, marked); err != nil {
					t.Error(err)
					return
				}
			}
		})
		endedRoundCount := 0
		runFaultRounds(t, s, seed, true, func() {
			s.WaitUntilWitnessGrants()
			if endedRoundCount++; endedRoundCount == roundCount {
				stopPurging()
			}
		})
		stopPurging()
		require.NotEmpty(t, purged)
		time.Sleep(2 * time.Second) // The status shows a purge within this time.
		s.WaitUntilErasureIsReported()
		require.Empty(t, searchCluster(t, s, purged...).Findings)
		require.Regexp(t, `records/\d+\.sst:\[[^\]]*email of`, fmt.Sprint(searchCluster(t, s, kept).Findings), "the search must find markers in compacted tables")

		stopFollowing()
		f.store.SetFault(nil)
		require.NoError(t, f.verifyRepository())
		f.runBackup(s.Cluster)
		f.requireNothingMissed(s.Cluster)
		_, err = f.newSession(s.Cluster).PruneRepository(ctx, 0)
		require.NoError(t, err)
		require.Empty(t, f.searchRepository(purged...).Findings)
		require.NotEmpty(t, f.searchRepository(kept).Findings)
	}, func(options *testcluster.Options) {
		options.EraseWithin = erasureDeadline
		adjust(options)
	})
}
