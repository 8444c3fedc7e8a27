package diagnostics

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/store/erasure"
)

func TestOldestPurgeTimeConfirmsNoErasureWhileAPurgeMayBeUnreported(t *testing.T) {
	now := time.Date(2026, 3, 2, 0, 0, 0, 0, time.UTC)
	pending, epoch := erasure.Status{OldestPurgeTime: now.Add(-time.Hour), WarningAgeSeconds: 60}, time.Unix(0, 0).UTC()
	restored := pending
	restored.IsBehindSite = true
	for name, test := range map[string]struct {
		samples              []*NodeSample
		unexaminedShardCount int
		expectedTime         time.Time
	}{
		"all shards have answered": {[]*NodeSample{{Erasure: pending}}, 0, pending.OldestPurgeTime},
		"a shard has no leader":    {[]*NodeSample{{Erasure: pending}}, 1, epoch},
		"a disk is restored":       {[]*NodeSample{{Erasure: restored}}, 0, epoch},
		"the site is down":         {nil, 1, epoch},
	} {
		t.Run(name, func(t *testing.T) {
			report := buildErasureReport(&SiteReport{}, test.samples, test.unexaminedShardCount, now)
			require.Equal(t, test.expectedTime, report.OldestPurgeTime)
			require.Equal(t, test.samples != nil, report.IsLate)
		})
	}
}
