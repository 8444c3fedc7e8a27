package tenants

import (
	"context"
	"encoding/json"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/records/shard"
)

// One node per site meters a tenant, so that the calls to the shards do not grow with the number of nodes.

const (
	// maxMeteredUploads bounds a meter's memory. Beyond it, a sample of the unreferenced uploads stands for all.
	maxMeteredUploads = 1 << 14
	// A small sample suffices if the quota is at least decisiveErrorCount standard errors away from its result.
	decisiveErrorCount = 5
	measureTimeout     = 30 * time.Second
	// maxReportDelay is how long after the report of a step another node may report the upload of its file.
	maxReportDelay = 2 * maxMeasureInterval
)

type meteredUpload struct {
	upload
	arrivalTime, nextLookupTime time.Time
}

// meter is volatile: a new one knows no earlier uploads.
type meter struct {
	mutex       sync.Mutex
	measured    custody.QuotaStatus
	measureTime time.Time
	uploads     map[ids.Hash]meteredUpload
}

func (s *Service) handleQuotaRequest(call *transport.Request) {
	go func() {
		var request quotaRequest
		if err := json.Unmarshal(call.Payload, &request); err != nil {
			call.Fail(err)
		} else if status, err := s.measureQuotaStatus(s.lifetime, request); err != nil {
			call.Fail(err)
		} else {
			call.Answer(json.Marshal(status))
		}
	}()
}

func (s *Service) measureQuotaStatus(ctx context.Context, request quotaRequest) (quotaReply, error) {
	m := loadOrCreate[meter](&s.meters, request.Tenant)
	m.addUploads(request.Uploads, time.Now())
	if request.Part != nil {
		return quotaReply{IsOwnExcess: m.isOwnExcess(*request.Part)}, nil
	}
	// A measurement that is in progress may have read the previous quota.
	for range 2 {
		if status, age := m.getStatus(); age < s.getMeasureInterval() && status.QuotaRevision >= request.MinRevision {
			break
		}
		select {
		case result := <-s.measurements.DoChan(string(request.Tenant[:]), func() (any, error) { return nil, s.runMeasurement(request.Tenant, m) }):
			if result.Err != nil {
				return quotaReply{}, result.Err
			}
		case <-ctx.Done():
			return quotaReply{}, ctx.Err()
		}
	}
	status, _ := m.getStatus()
	return quotaReply{QuotaStatus: status}, nil
}

func (s *Service) runMeasurement(tenant ids.Tenant, m *meter) error {
	ctx, cancel := context.WithTimeout(s.lifetime, measureTimeout)
	defer cancel()
	status, err := s.measureFileBytes(ctx, tenant)
	if err != nil {
		return err
	}
	var uploadCount int
	now := time.Now()
	status.UnreferencedBytes[0], uploadCount = m.sumUploads(now, s.options.FileGracePeriod)
	if status.CheckUpload() != nil || uploadCount > maxMeteredUploads {
		// A step at the other site is reported to the meter there, and shows here only in the usage.
		previous, _ := m.getStatus()
		keys := m.listDueLookups(tenant, now, status.FileBytes != previous.FileBytes)
		isReferenced, err := s.options.FindReferenced(ctx, keys)
		if err != nil {
			return err
		}
		m.recordLookups(keys, isReferenced, now)
		status.UnreferencedBytes[0], _ = m.sumUploads(now, s.options.FileGracePeriod)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.measured, m.measureTime = status, time.Now()
	return nil
}

// measureFileBytes calls only one shard for a tenant without a quota.
func (s *Service) measureFileBytes(ctx context.Context, id ids.Tenant) (custody.QuotaStatus, error) {
	operation := &shard.Operation{Kind: shard.OperationKind_OPERATION_KIND_LIST_TENANTS, TenantQuery: &shard.TenantQuery{Tenant: id[:]}}
	result, err := s.options.SubmitOperation(ctx, s.getPrimaryShard(id), operation)
	var status custody.QuotaStatus
	for _, state := range result.GetTenantPage().GetTenants() {
		status.QuotaBytes, status.QuotaRevision = state.Policy.GetQuotaBytes(), state.Policy.GetQuotaRevision()
	}
	if status.QuotaBytes == 0 {
		return status, err
	}
	tenant, err := s.sampleTenant(ctx, id, smallSampleSize)
	if usage := tenant.Usage; math.Abs(float64(usage.FileBytes+usage.RecordBytes-status.QuotaBytes)) < decisiveErrorCount*usage.StandardError*float64(status.QuotaBytes) {
		tenant, err = s.GetTenant(ctx, id)
	}
	status.FileBytes, status.RecordBytes = tenant.Usage.FileBytes, tenant.Usage.RecordBytes
	return status, err
}

func (m *meter) getStatus() (_ custody.QuotaStatus, age time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.measured, time.Since(m.measureTime)
}

// addUploads drops uploads while failing measurements let them accumulate.
func (m *meter) addUploads(uploads []upload, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.uploads == nil {
		m.uploads = map[ids.Hash]meteredUpload{}
	}
	for _, added := range uploads {
		known, isKnown := m.uploads[added.Hash]
		if added.Class != 0 || isKnown && known.isListed() && now.Sub(known.arrivalTime) < maxReportDelay || !isKnown && len(m.uploads) >= 8*maxMeteredUploads {
			continue
		}
		if !added.isListed() {
			added.Size = max(added.Size, known.Size) // It may stand for other uploads.
		}
		m.uploads[added.Hash] = meteredUpload{upload: added, arrivalTime: now}
	}
}

func (m *meter) isOwnExcess(part requestPart) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	countedSize := m.uploads[part.Hash].Size
	ownBytes := countedSize
	for _, hash := range part.OtherHashes {
		ownBytes += m.uploads[hash].Size
	}
	if countedSize == 0 {
		// A new file continues an interrupted attempt only if the request has carried that attempt's files again.
		ownBytes = min(ownBytes, part.PrecedingBytes)
	}
	status := m.measured
	status.UnreferencedBytes[0] -= ownBytes
	return ownBytes > 0 && status.CheckUpload() == nil
}

// sumUploads first forgets the uploads that cleanup may delete, and old reports of listed files.
func (m *meter) sumUploads(now time.Time, gracePeriod time.Duration) (byteCount int64, uploadCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for hash, u := range m.uploads {
		if age := now.Sub(u.arrivalTime); age > gracePeriod || u.isListed() && age > maxReportDelay {
			delete(m.uploads, hash)
		} else if !u.isListed() {
			byteCount, uploadCount = byteCount+u.Size, uploadCount+1
		}
	}
	return byteCount, uploadCount
}

func (m *meter) listDueLookups(tenant ids.Tenant, now time.Time, areAllDue bool) (keys []ids.FileKey) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for hash, u := range m.uploads {
		if !u.isListed() && (areAllDue || !now.Before(u.nextLookupTime)) {
			keys = append(keys, ids.NewFileKey(tenant, hash))
		}
	}
	return keys
}

// recordLookups doubles the age at which an unreferenced upload is looked up again, up to an interval of maxLookupInterval.
func (m *meter) recordLookups(keys []ids.FileKey, isReferenced []bool, now time.Time) {
	const maxLookupInterval = 30 * time.Second
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, key := range keys {
		if u := m.uploads[key.GetHash()]; isReferenced[index] {
			delete(m.uploads, u.Hash)
		} else {
			u.nextLookupTime = now.Add(min(now.Sub(u.arrivalTime), maxLookupInterval))
			m.uploads[u.Hash] = u
		}
	}
	m.sampleUploads()
}

// sampleUploads requires the lock. Of two uploads it keeps one, chosen in proportion to its size, with the size of both.
// The sum stays exact until a step lists a file, is unbiased afterwards, and is 0 once all are listed.
func (m *meter) sampleUploads() {
	counted := slices.DeleteFunc(slices.Collect(maps.Values(m.uploads)), meteredUpload.isListed)
	slices.SortFunc(counted, func(a, b meteredUpload) int { return a.arrivalTime.Compare(b.arrivalTime) })
	for len(counted) > maxMeteredUploads {
		sample := counted[:0]
		for pair := range slices.Chunk(counted, 2) {
			kept, dropped := pair[0], pair[len(pair)-1]
			if len(pair) == 2 {
				size := kept.Size + dropped.Size
				if rand.Int64N(size) < dropped.Size {
					kept, dropped = dropped, kept
				}
				kept.Size = size
				delete(m.uploads, dropped.Hash)
				m.uploads[kept.Hash] = kept
			}
			sample = append(sample, kept)
		}
		counted = sample
	}
}
