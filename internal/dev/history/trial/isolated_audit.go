package trial

import (
	"context"
	"fmt"
	"time"

	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/injector"
	"serafin.example/store/internal/dev/history/workload"
)

// auditIsolatedAndTogether is AuditTogether, after an audit of each site while it can fetch no file from its peer.
// That one comes first, because a read with the peer at hand fetches a missing file, and so hides a false in_sync.
func auditIsolatedAndTogether(ctx context.Context, recorder *history.Recorder, timeout time.Duration, blockPeer, unblockPeer func(peer string) error) (isRecovered bool, err error) {
	for _, site := range history.Sites {
		if !waitForRecoveryOrAudit(ctx, recorder, timeout) {
			return false, nil
		}
		if site == history.Sites[0] {
			// The file of an undecided write may be in flight, and its shard would wait for it.
			workload.RepeatUndecidedWrites(ctx, recorder, timeout)
		}
		peer := history.GetPeerSite(site)
		if err := blockPeer(peer); err != nil {
			return false, err
		}
		if !workload.Audit(ctx, recorder, timeout, site) {
			recorder.AddRecoveryError(fmt.Errorf("site %s reported in_sync, but did not serve every envelope and file without site %s within %s", site, peer, timeout))
		}
		if err := unblockPeer(peer); err != nil {
			return false, err
		}
	}
	return AuditTogether(ctx, recorder, timeout), nil
}

// auditLocalCluster holds back files and kills no site, because a site that restarts compares its files and fetches the missing ones.
func auditLocalCluster(ctx context.Context, recorder *history.Recorder, faults *injector.Injector, timeout time.Duration) (isRecovered bool, err error) {
	return auditIsolatedAndTogether(ctx, recorder, timeout,
		func(string) error { return faults.ApplyCommands(ctx, "hold bulk") },
		func(string) error { return faults.ApplyCommands(ctx, "heal") })
}
