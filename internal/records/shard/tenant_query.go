package shard

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/custody"
)

const (
	// MaxTenantPageLength is the limit for the tenants of a TenantPage.
	MaxTenantPageLength = 64
	// MaxSampleSize is the limit for the file ranks of a TenantPage.
	MaxSampleSize = 4096
)

// isValid is false for nil.
func (q *TenantQuery) isValid() bool {
	if q.GetIsPage() {
		return (len(q.Tenant) == 0 || len(q.Tenant) == len(ids.Tenant{})) && q.SampleSize <= MaxSampleSize/MaxTenantPageLength
	}
	return len(q.GetTenant()) == len(ids.Tenant{}) && q.SampleSize <= MaxSampleSize
}

func (e *operationEvaluator) evaluateTenantQuery(o *operation) {
	if !e.ensureLeadership(o) {
		return
	}
	m, query := e.machine, o.TenantQuery
	page := &TenantPage{IsUsagePartial: m.needsBackfill()}
	var tenants []ids.Tenant
	if query.IsPage {
		tenants, page.HasMore = m.listTenants(query.Tenant)
	} else {
		tenants = []ids.Tenant{ids.Tenant(query.Tenant)}
	}
	for _, tenant := range tenants {
		row := m.readCustodyRow(GetTenantSubject(tenant))
		state := &TenantState{
			Usage: m.readUsage(tenant, int(query.SampleSize)), Policy: m.readTenantPolicy(tenant), IsPolicyTentative: row.Positions[m.options.Site] > e.peer.confirmedPosition,
		}
		if digest := state.Policy.ComputeDigest(); slices.ContainsFunc(query.KnownPolicyDigests, func(known []byte) bool { return bytes.Equal(known, digest) }) {
			state.Policy, state.PolicyDigest = nil, digest
		}
		page.Tenants = append(page.Tenants, state)
	}
	e.operations.finishOperation(o, &Result{TenantPage: page})
}

// listTenants returns the first tenants with envelopes or a policy after afterTenant, which may be empty.
func (m *machine) listTenants(afterTenant []byte) (tenants []ids.Tenant, hasMore bool) {
	successor := bytes.Repeat([]byte{0xff}, ids.EnvelopeKeyLength)
	for _, prefix := range [][]byte{{prefixCustody, custodyOfTenant}, {prefixEnvelopeCount}} {
		start, limit := prefix, len(tenants)+MaxTenantPageLength
		if len(afterTenant) > 0 {
			start = slices.Concat(prefix, afterTenant, successor)
		}
		m.storage.Scan(start, slices.Concat(prefix, successor), func(key, _ []byte) bool {
			tenants = append(tenants, ids.Tenant(key[len(prefix):]))
			return len(tenants) <= limit
		})
	}
	slices.SortFunc(tenants, func(a, b ids.Tenant) int { return bytes.Compare(a[:], b[:]) })
	tenants = slices.Compact(tenants)
	return tenants[:min(len(tenants), MaxTenantPageLength)], len(tenants) > MaxTenantPageLength
}

func (m *machine) readUsage(tenant ids.Tenant, sampleSize int) *custody.Usage {
	totals := decodeTotals(m.storage.Get(makeEnvelopeCountKey(tenant)))
	usage := &custody.Usage{Tenant: tenant[:], EnvelopeCount: totals.envelopeCount, RecordBytes: totals.recordBytes}
	nextRank, end := uint64(0), appendFileRankPrefix(nil, tenant, math.MaxUint64)
	for needsSeek := true; needsSeek; {
		skippedCount := 0
		m.storage.Scan(appendFileRankPrefix(nil, tenant, nextRank), end, func(key, value []byte) bool {
			switch rank := binary.BigEndian.Uint64(key[1+len(tenant):]); {
			case rank < nextRank:
				skippedCount++
			case len(usage.FileRanks) == sampleSize:
				usage.RankLimit = new(rank)
			default:
				usage.FileRanks, usage.FileSizes = append(usage.FileRanks, rank), append(usage.FileSizes, decodeCount(value))
				nextRank, skippedCount = rank+1, 0
			}
			return usage.RankLimit == nil && skippedCount < maxSkippedReferences
		})
		needsSeek = skippedCount == maxSkippedReferences
	}
	return usage
}
