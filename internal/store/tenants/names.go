package tenants

import (
	"log/slog"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/records/shard"
)

// nameRetryInterval separates a node's attempts to store one name.
const nameRetryInterval = 5 * time.Second

// nameRegistry remembers which names this node has stored. Rows hold only the hash of a name.
type nameRegistry struct {
	// retryTimes maps an ids.Tenant to the time of its next attempt, or to the zero time.Time after a success.
	retryTimes sync.Map
}

// RecordTenantName stores the name from a token in the background, once per run of this node.
func (s *Service) RecordTenantName(tenant ids.Tenant, name string) {
	retryTimes := &s.names.retryTimes
	stored, isKnown := retryTimes.Load(tenant)
	if retryTime, _ := stored.(time.Time); isKnown && (retryTime.IsZero() || time.Now().Before(retryTime)) || s.options.CheckServing() != nil {
		return
	}
	retryTimes.Store(tenant, time.Now().Add(nameRetryInterval))
	subject := shard.GetTenantSubject(tenant)
	request := &shard.MergeRequest{Action: shard.MergeAction_MERGE_ACTION_JOIN_CUSTODY, Custody: &custody.Policy{TenantName: name}}
	go func() {
		operation := &shard.Operation{Kind: shard.OperationKind_OPERATION_KIND_MERGE, EnvelopeKey: subject[:], MergeRequest: request}
		if _, err := s.options.SubmitOperation(s.lifetime, s.getPrimaryShard(tenant), operation); err != nil {
			slog.Debug("the name of a tenant is not stored yet", "error", err)
			return
		}
		retryTimes.Store(tenant, time.Time{})
	}()
}
