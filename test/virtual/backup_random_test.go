package virtual

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

var errKilled = errors.New("the process was killed")

// processStore is the view of one process. Each write has a random delay, and all fail after remainingWriteCount.
type processStore struct {
	objectstore.Store
	maxDelay            time.Duration
	remainingWriteCount atomic.Int64
}

func (s *processStore) runWrite(write func() error) error {
	if time.Sleep(rand.N(s.maxDelay)); s.remainingWriteCount.Add(-1) < 0 {
		return errKilled
	}
	return write()
}

func (s *processStore) Put(ctx context.Context, key string, size int64, body io.Reader) error {
	return s.runWrite(func() error { return s.Store.Put(ctx, key, size, body) })
}

func (s *processStore) Erase(ctx context.Context, prefix string) error {
	return s.runWrite(func() error { return s.Store.Erase(ctx, prefix) })
}

func (s *processStore) List(ctx context.Context, prefix, startAfter string) iter.Seq2[objectstore.Object, error] {
	time.Sleep(rand.N(s.maxDelay / 4))
	return s.Store.List(ctx, prefix, startAfter)
}

// runRandomCommand fails only for an error that no kill explains.
func (f *backupFixture) runRandomCommand(ctx context.Context, session backup.Session) (err error) {
	store := &processStore{Store: f.store, maxDelay: 10 * time.Millisecond << rand.N(7)}
	store.remainingWriteCount.Store([]int64{rand.Int64N(30), 1 << 30}[rand.N(2)])
	if session.Repository, err = repository.Open(ctx, store, f.key); err != nil {
		return err
	}
	switch choice := rand.N(8); choice {
	case 0:
		_, err = session.PruneRepository(ctx, 0)
	case 1:
		_, err = session.VerifyRepository(ctx)
	default:
		_, err = session.RunBackup(ctx, backup.RunOptions{IsFull: choice == 2, IsRepair: choice == 3})
	}
	if message := fmt.Sprint(err); errors.Is(err, errKilled) || strings.Contains(message, "serafin backup unlock") || strings.Contains(message, "a pruned envelope has a bundle") {
		return nil
	}
	return err
}

// randomLeases changes envelopes at random, and remembers their holds and purges.
type randomLeases struct {
	api          *client.Client
	open, signed []lease
	purgedIDs    []string
	isHeld       map[string]bool
}

func (r *randomLeases) applyRandomChange(t *testing.T) {
	ctx := t.Context()
	switch choice := rand.N(6); {
	case choice == 0 || len(r.open) < 3:
		r.open = append(r.open, createLease(t, r.api))
	case choice == 1:
		_, err := r.api.ApplyAction(ctx, r.open[rand.N(len(r.open))].id, client.ActionRequest{Type: client.StepView, PartyID: "p1"})
		require.NoError(t, err)
	case choice == 2 || len(r.signed) == 0:
		r.open, r.signed = r.open[1:], append(r.signed, signLease(t, r.api, r.open[0]))
	default:
		index := rand.N(len(r.signed))
		switch id := r.signed[index].id; {
		case r.isHeld[id]:
			require.NoError(t, r.api.ReleaseHold(ctx, id, "case-1"))
			r.isHeld[id] = false
		case choice == 3:
			require.NoError(t, r.api.PurgeEnvelope(ctx, id))
			r.signed, r.purgedIDs = slices.Delete(r.signed, index, index+1), append(r.purgedIDs, id)
		default:
			require.NoError(t, r.api.PlaceHold(ctx, id, "case-1"))
			r.isHeld[id] = true
		}
	}
}

func TestRestoreEqualsClusterAfterRandomOverlappingAndKilledCommands(t *testing.T) {
	const roundCount, commandCount, changeCount = 6, 5, 25
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		ctx, donor, f := t.Context(), newBackupFixture(t), newBackupFixture(t)
		// With more shards than a run has in progress, it commits some long after their scans.
		source := startNewCluster(t, s.Cluster, func(options *testcluster.Options) { options.NodesPerSite, options.ShardCount = 3, 18 })
		leases := &randomLeases{api: source.NewClient(), isHeld: map[string]bool{}}
		sendNotices(t, leases.api, newRandomContent(20<<10), 3)
		f.runBackup(source)
		for round := range roundCount {
			var commands sync.WaitGroup
			for range commandCount {
				session := f.newSession(source)
				commands.Go(func() {
					time.Sleep(rand.N(2 * time.Second))
					if err := f.runRandomCommand(ctx, session); err != nil {
						t.Errorf("round %d: %v", round, err)
					}
				})
			}
			for range changeCount {
				leases.applyRandomChange(t)
			}
			if round%2 == 1 {
				restored := completeLeases(t, s.Cluster, 2)
				require.NoError(t, s.NewClient().PurgeEnvelope(ctx, restored[0].id))
				leases.purgedIDs = append(leases.purgedIDs, restored[0].id)
				donor.runBackup(s.Cluster)
				_, err := donor.restoreInto(source, backup.RestoreOptions{Selection: backup.Selection{TenantName: testcluster.Tenant}})
				require.NoError(t, err)
			}
			commands.Wait()
			_, err := f.repository.DeleteLocks(ctx)
			require.NoError(t, err)
			f.runBackup(source)
			_, err = f.newSession(source).PruneRepository(ctx, time.Second)
			require.NoError(t, errors.Join(err, f.verifyRepository()), "round %d", round)
		}

		target := startNewCluster(t, source, func(options *testcluster.Options) { options.NodesPerSite, options.ShardCount = 3, 1 })
		_, err := f.restoreInto(target, backup.RestoreOptions{IsDataLossConfirmed: true})
		require.NoError(t, err)
		api, records := target.NewClient(), readAllRecords(t, leases.api)
		requireRestored(t, api, records...)
		require.Len(t, readAllRecords(t, api), len(records))
		for _, id := range leases.purgedIDs {
			_, err := api.GetEnvelope(ctx, id)
			requireErrorCode(t, err, client.CodePurged)
		}
		var splitPolicyCount int64
		for _, signed := range leases.signed {
			if len(f.findPolicyObjectKeys(signed.id)) > 1 {
				splitPolicyCount++
			}
			err := api.PurgeEnvelope(ctx, signed.id)
			require.Equal(t, leases.isHeld[signed.id], err != nil, "the purge of envelope %s: %v", signed.id, err)
		}
		// A comparison only joins the objects that concurrent runs have written for one policy.
		report, err := f.newSession(source).RunBackup(ctx, backup.RunOptions{IsFull: true})
		require.NoError(t, errors.Join(err, f.verifyRepository()))
		require.Zero(t, report.Counts[backup.OutcomeStored]+report.Counts[backup.OutcomePurged])
		require.Equal(t, splitPolicyCount, report.Counts[backup.OutcomePolicies])
	}, withOneShard)
}
