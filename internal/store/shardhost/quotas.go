package shardhost

import (
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
)

// ReadQuotaRevisions returns the revision of each quota in the first replica on this node that has any. Every shard stores all quotas.
func (h *Host) ReadQuotaRevisions() map[ids.Tenant]int64 {
	revisions := map[ids.Tenant]int64{}
	for _, hosted := range h.listReplicas() {
		err := h.readSnapshot(hosted.openSnapshot, func(rows shard.Reader) {
			for tenant, policy := range shard.ScanTenantPolicies(rows) {
				if policy.GetQuotaBytes() > 0 {
					revisions[tenant] = policy.QuotaRevision
				}
			}
		})
		if err != nil || len(revisions) > 0 {
			break
		}
	}
	return revisions
}
