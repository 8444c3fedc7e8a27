package shard

import (
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/crosssite"
)

// This file stores the policy of each subject, which is an envelope or a tenant. No takeover voids a change of a
// policy: the mirror applies it even while it skips steps, because changes commute (journal/holds.md).

// The byte after prefixCustody.
const (
	custodyOfTenant   = 0
	custodyOfEnvelope = 1
	// custodyWithUnknownStart has an empty row for each policy with custody.UnknownRetentionStart.
	custodyWithUnknownStart = 2
)

const custodyKeyLength = 2 + ids.EnvelopeKeyLength

// GetTenantSubject returns the key under which every shard stores the policy of tenant.
func GetTenantSubject(tenant ids.Tenant) ids.EnvelopeKey { return joinEnvelopeKey(tenant, nil) }

// IsTenantSubject reports whether subject is a result of GetTenantSubject.
func IsTenantSubject(subject ids.EnvelopeKey) bool {
	return subject == GetTenantSubject(subject.GetTenant())
}

func makeCustodyKey(subject ids.EnvelopeKey) []byte {
	if IsTenantSubject(subject) {
		return slices.Concat([]byte{prefixCustody, custodyOfTenant}, subject[:])
	}
	return slices.Concat([]byte{prefixCustody, custodyOfEnvelope}, subject[:])
}

func makeCustodyChangeKey(site ids.Site, position uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixCustodyChange, byte(site)}, position)
}

// ReadCustody returns the policy of subject, or nil.
func ReadCustody(storage Reader, subject ids.EnvelopeKey) (policy *custody.Policy) {
	storage.Scan(makeCustodyKey(subject), append(makeCustodyKey(subject), 0), func(_, value []byte) bool {
		policy = mustDecodeRow[CustodyRow](value).Policy
		return false
	})
	return policy
}

// ScanTenantPolicies visits this shard's copy of each tenant's policy.
func ScanTenantPolicies(storage Reader) iter.Seq2[ids.Tenant, *custody.Policy] {
	return func(yield func(ids.Tenant, *custody.Policy) bool) {
		storage.Scan([]byte{prefixCustody, custodyOfTenant}, []byte{prefixCustody, custodyOfEnvelope}, func(key, value []byte) bool {
			return yield(ids.Tenant(key[2:]), mustDecodeRow[CustodyRow](value).Policy)
		})
	}
}

// ScanCustodyChanges visits, by ascending position, the subjects whose latest change in the log of site follows afterPosition.
func ScanCustodyChanges(storage Reader, site ids.Site, afterPosition uint64) iter.Seq2[uint64, ids.EnvelopeKey] {
	return func(yield func(uint64, ids.EnvelopeKey) bool) {
		storage.Scan(append(makeCustodyChangeKey(site, afterPosition), 0), makeCustodyChangeKey(site+1, 0), func(key, value []byte) bool {
			return yield(binary.BigEndian.Uint64(key[2:]), ids.EnvelopeKey(value))
		})
	}
}

// getCustodyRows returns a reader that includes the custody rows that the current command has written.
func (m *machine) getCustodyRows() rowReader {
	if m.buffers.custodyRows != nil {
		return m.buffers.custodyRows
	}
	return m.storage
}

// readCustodyRow returns a row without a policy if none is stored.
func (m *machine) readCustodyRow(subject ids.EnvelopeKey) *CustodyRow {
	if encoded := m.getCustodyRows().Get(makeCustodyKey(subject)); encoded != nil {
		return mustDecodeRow[CustodyRow](encoded)
	}
	return &CustodyRow{Positions: make([]uint64, 2)}
}

// getReadPosition returns the position in the log of site that a read of the policy depends on. The start of a retention period is not shown to clients.
func (r *CustodyRow) getReadPosition(site ids.Site) uint64 {
	if r.Policy.GetRetentionStartUnixMicro() != 0 && len(r.Policy.Restrictions) == 0 {
		return 0
	}
	return r.Positions[site]
}

// writeCustodyRow deletes the row if row is nil.
func (m *machine) writeCustodyRow(subject ids.EnvelopeKey, row *CustodyRow) {
	if m.buffers.custodyRows == nil {
		m.buffers.custodyRows = newOverlay(m.storage)
	}
	for _, batch := range []Batch{m.batch, m.buffers.custodyRows} {
		if row == nil {
			batch.Delete(makeCustodyKey(subject))
		} else {
			batch.Set(makeCustodyKey(subject), mustEncode(row))
		}
	}
}

func (m *machine) joinPolicies(stored, change *custody.Policy) *custody.Policy {
	if !m.isVersionActive(clusterversion.CorrectedRules) {
		return custody.JoinLegacy(stored, change)
	}
	return custody.Join(stored, change)
}

// readTenantPolicy includes the restrictions and the quota that were set for the hexadecimal id of tenant as if it were a name.
func (m *machine) readTenantPolicy(tenant ids.Tenant) *custody.Policy {
	policy := m.readCustodyRow(GetTenantSubject(tenant)).Policy
	alias := m.readCustodyRow(GetTenantSubject(tenant.GetAlias())).Policy
	if alias == nil || !m.isVersionActive(clusterversion.CorrectedRules) {
		return policy
	}
	if alias.TenantName = ""; policy.GetQuotaRevision() > 0 {
		alias.QuotaBytes, alias.QuotaRevision = 0, 0
	}
	return custody.Join(policy, alias.OmitReleases())
}

// applyCustodyChange runs at both sites. location is that of the change's log entry.
func (m *machine) applyCustodyChange(subject ids.EnvelopeKey, change *custody.Policy, location crosssite.StepLocation) {
	if !IsTenantSubject(subject) && m.histories.getCompactHistory(subject).isPurged {
		return
	}
	row := m.readCustodyRow(subject)
	m.batch.Delete(makeCustodyChangeKey(location.Site, row.Positions[location.Site]))
	m.batch.Set(makeCustodyChangeKey(location.Site, location.Position), subject[:])
	previous := row.Policy
	row.Policy, row.Positions[location.Site] = m.joinPolicies(previous, change), location.Position
	m.indexRetentionStart(subject, previous, row.Policy)
	m.writeCustodyRow(subject, row)
}

// deleteCustody is part of a purge, because the name of a released hold may be personal data.
func (m *machine) deleteCustody(key ids.EnvelopeKey) {
	if row := m.readCustodyRow(key); row.Policy != nil {
		for site, position := range row.Positions {
			m.batch.Delete(makeCustodyChangeKey(ids.Site(site), position))
		}
		m.indexRetentionStart(key, row.Policy, nil)
		m.writeCustodyRow(key, nil)
	}
}

func (m *machine) appendCustodyChange(subject ids.EnvelopeKey, change *custody.Policy) {
	location := crosssite.StepLocation{Site: m.options.Site, Position: m.header.Protocol.AppendEntry()}
	m.writeEntry(&Entry{EnvelopeKey: subject[:], Custody: change})
	m.applyCustodyChange(subject, change, location)
}

// canAppendCustodyRequest needs an attached site, because only the peer's confirmation lets the request succeed.
func (m *machine) canAppendCustodyRequest(subject ids.EnvelopeKey) bool {
	if m.header.Protocol.IsDetached || !m.isVersionActive(clusterversion.ExtendedRules) {
		return false
	}
	if IsTenantSubject(subject) {
		return true
	}
	target := m.histories.getCompactHistory(subject)
	return target.exists() && !target.isPurgeOrdered() && m.header.Protocol.GetHome(target.getBirth()) == m.options.Site
}

func (m *machine) appendCustodyRequest(subject ids.EnvelopeKey, request *CustodyRequest, timeUnixMicro int64) (isAppended bool) {
	if !m.canAppendCustodyRequest(subject) {
		return false
	}
	change, rejection := request.ComputeChange(m.readCustodyRow(subject).Policy, timeUnixMicro)
	if rejection != nil {
		return false
	}
	m.appendCustodyChange(subject, change)
	return true
}

// getMergedCustody returns the change that restores policy from another copy, or nil if the shard lacks nothing of it.
func (m *machine) getMergedCustody(subject ids.EnvelopeKey, policy *custody.Policy) *custody.Policy {
	stored := m.readCustodyRow(subject).Policy
	if m.isVersionActive(clusterversion.CorrectedRules) {
		policy = policy.OmitUnprovenReleases(stored)
	}
	if proto.Equal(m.joinPolicies(stored, nil), m.joinPolicies(stored, policy)) || !IsTenantSubject(subject) && m.histories.getCompactHistory(subject).isPurged {
		return nil
	}
	return policy
}

// mergeCustody restores a policy from another copy. The envelope may be unknown, or have its home at the peer.
func (m *machine) mergeCustody(subject ids.EnvelopeKey, policy *custody.Policy) {
	if change := m.getMergedCustody(subject, policy); change != nil && m.isVersionActive(clusterversion.ExtendedRules) {
		m.appendCustodyChange(subject, change)
	}
}

// checkRetention returns nil unless a hold or a retention period prevents the purge of target.
func (m *machine) checkRetention(target *history, timeUnixMicro int64) *problem.Error {
	if !target.exists() || target.isPurged {
		return nil
	}
	var completionTime time.Time
	if target.state.GetStatus() == envelope.Status_STATUS_COMPLETED {
		completionTime = time.UnixMicro(target.state.GetLastTime())
	}
	return custody.CheckPurge(m.readCustodyRow(target.key).Policy, m.readTenantPolicy(target.key.GetTenant()), completionTime, time.UnixMicro(timeUnixMicro))
}

// isRetained is checkRetention at the time of the current command.
func (m *machine) isRetained(target *history) bool {
	return m.checkRetention(target, m.commandTimeUnixMicro) != nil
}

// ScanCustody visits each readable policy of the copy.
func (s *ReplicaCopy) ScanCustody(yield func(ids.EnvelopeKey, *custody.Policy) bool) {
	for stored := range s.scanRows(prefixCustody, custodyKeyLength, nil) {
		row := &CustodyRow{}
		err := row.UnmarshalVT(stored.Value)
		if s.base.recordDamage(err); err == nil && row.Policy.IsValid() && !yield(ids.EnvelopeKey(stored.Key[2:]), row.Policy) {
			return
		}
	}
}
