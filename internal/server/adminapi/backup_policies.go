package adminapi

import (
	"net/http"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/store/tenants"
)

func (s *BackupServer) readPolicy(writer http.ResponseWriter, request *http.Request, subject ids.EnvelopeKey) (err error) {
	var policy *custody.Policy
	if shard.IsTenantSubject(subject) {
		var tenant tenants.Tenant
		tenant, err = s.Tenants.GetTenant(request.Context(), subject.GetTenant())
		policy = tenant.Policy
	} else {
		policy, err = s.Store.ReadHolds(request.Context(), subject)
	}
	if err != nil {
		return err
	}
	return writeMessage(writer, policy)
}

// restorePolicy ends no restriction, whatever the request contains.
func (s *BackupServer) restorePolicy(writer http.ResponseWriter, request *http.Request, subject ids.EnvelopeKey) (err error) {
	// maxRestoredRevision leaves room for the revisions of later changes.
	const maxPolicySize, maxRestoredRevision = 1 << 20, 1 << 61
	policy := &custody.Policy{}
	if err := readMessage(request, maxPolicySize, policy); err != nil {
		return err
	}
	if !policy.IsValid() || policy.GetRevision() > maxRestoredRevision {
		return problem.Errorf(problem.InvalidRequest, "the policy is malformed")
	}
	if s.GetClusterVersion() < clusterversion.CorrectedRules {
		policy = policy.ConvertToLegacy()
	}
	if shard.IsTenantSubject(subject) {
		policy, err = s.Tenants.RestoreTenantPolicy(request.Context(), subject.GetTenant(), policy)
	} else {
		policy, err = s.Store.RestoreHolds(request.Context(), subject, policy)
	}
	if err != nil {
		return err
	}
	return writeMessage(writer, policy)
}
