package tenants

import (
	"context"
	"encoding/json"
	"maps"
	"math"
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
	// maxMeteredUploads bounds a meter's memory. Beyond it, unreferenced uploads are replaced by their sum.
	maxMeteredUploads = 1 << 14
	// A small sample suffices if the quota is at least decisiveErrorCount standard errors away from its result.
	decisiveErrorCount = 5
	measureTimeout     = 30 * time.Second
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
	// uploadSums have no hashes, so they count until the end of the grace period.
	uploadSums []meteredUpload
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

func (s *Service) measureQuotaStatus(ctx context.Context, request quotaRequest) (custody.QuotaStatus, error) {
	m := loadOrCreate[meter](&s.meters, request.Tenant)
	m.addUploads(request.Uploads, time.Now())
	// A measurement that is in progress may have read the previous quota.
	for range 2 {
		if status, age := m.getStatus(); age < s.getMeasureInterval() && status.QuotaRevision >= request.MinRevision {
			break
		}
		select {
		case result := <-s.measurements.DoChan(string(request.Tenant[:]), func() (any, error) { return nil, s.runMeasurement(request.Tenant, m) }):
			if result.Err != nil {
				return custody.QuotaStatus{}, result.Err
			}
		case <-ctx.Done():
			return custody.QuotaStatus{}, ctx.Err()
		}
	}
	status, _ := m.getStatus()
	return status, nil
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
	status.UnreferencedBytes, uploadCount = m.sumUploads(now.Add(-s.options.FileGracePeriod))
	if status.RefusesUploads() || uploadCount > maxMeteredUploads {
		keys := m.listDueLookups(tenant, now)
		isReferenced, err := s.options.FindReferenced(ctx, keys)
		if err != nil {
			return err
		}
		m.recordLookups(keys, isReferenced, now)
		status.UnreferencedBytes, _ = m.sumUploads(time.Time{})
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
	if usage := tenant.Usage; math.Abs(float64(usage.FileBytes-status.QuotaBytes)) < decisiveErrorCount*usage.StandardError*float64(status.QuotaBytes) {
		tenant, err = s.GetTenant(ctx, id)
	}
	status.FileBytes = tenant.Usage.FileBytes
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
		if added.Class < custody.UploadClassCount && len(m.uploads) < 8*maxMeteredUploads {
			m.uploads[added.Hash] = meteredUpload{upload: added, arrivalTime: now}
		}
	}
}

// sumUploads first forgets the uploads from before minArrivalTime, which cleanup may delete.
func (m *meter) sumUploads(minArrivalTime time.Time) (byteCounts [custody.UploadClassCount]int64, uploadCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	countUnlessExpired := func(u meteredUpload) (isExpired bool) {
		if isExpired = u.arrivalTime.Before(minArrivalTime); !isExpired {
			byteCounts[u.Class] += u.Size
		}
		return isExpired
	}
	maps.DeleteFunc(m.uploads, func(_ ids.Hash, u meteredUpload) bool { return countUnlessExpired(u) })
	m.uploadSums = slices.DeleteFunc(m.uploadSums, countUnlessExpired)
	return byteCounts, len(m.uploads)
}

func (m *meter) listDueLookups(tenant ids.Tenant, now time.Time) (keys []ids.FileKey) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for hash, u := range m.uploads {
		if !now.Before(u.nextLookupTime) {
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
	if len(m.uploads) > maxMeteredUploads {
		m.sumOldestUploads()
	}
}

// sumOldestUploads requires the lock.
func (m *meter) sumOldestUploads() {
	var sums [custody.UploadClassCount]meteredUpload
	sorted := slices.SortedFunc(maps.Values(m.uploads), func(a, b meteredUpload) int { return a.arrivalTime.Compare(b.arrivalTime) })
	for _, u := range sorted[:len(sorted)-maxMeteredUploads/2] {
		delete(m.uploads, u.Hash)
		sums[u.Class] = meteredUpload{upload: upload{Size: sums[u.Class].Size + u.Size, Class: u.Class}, arrivalTime: u.arrivalTime}
	}
	m.uploadSums = append(m.uploadSums, sums[:]...)
}
