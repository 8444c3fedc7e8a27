package virtual

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/test/scenario"
)

func TestBackupReadsAllPagesOfShard(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		const envelopesPerTenant, holdsPerTenant = 300, 100
		f := newBackupFixture(t)
		f.runBackup(s.Cluster)
		for tenant, site := range map[string]string{"demo": "a", "other": "b"} {
			api := s.NewSiteClient(site).WithToken(s.File.Tokens[tenant])
			var holds errgroup.Group
			for _, id := range sendNotices(t, api, []byte("notice"), envelopesPerTenant)[:holdsPerTenant] {
				holds.Go(func() error { return api.PlaceHold(t.Context(), id, "case-1") })
			}
			require.NoError(t, holds.Wait())
		}
		require.Subset(t, f.runBackup(s.Cluster), map[backup.Outcome]int64{backup.OutcomeStored: 2 * envelopesPerTenant, backup.OutcomePolicies: 2 + 2*holdsPerTenant})
		report, err := f.newSession(s.Cluster).RunBackup(t.Context(), backup.RunOptions{IsFull: true})
		require.NoError(t, err)
		delete(report.Counts, backup.OutcomeAuditRecords)
		require.Equal(t, map[backup.Outcome]int64{backup.OutcomeUnchanged: 2 * envelopesPerTenant, backup.OutcomeScannedShards: 1}, report.Counts)
	}, withOneShard)
}
