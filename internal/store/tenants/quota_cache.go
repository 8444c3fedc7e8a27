package tenants

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/net/transport"
)

// Each node caches the QuotaStatus of its tenants. Only their requests refresh it, so an idle cluster sends nothing.

const (
	// A measurement calls every shard, so its interval grows with their number.
	measureIntervalPerShard = 40 * time.Millisecond
	minMeasureInterval      = time.Second
	maxMeasureInterval      = 10 * time.Second
	// policyRefreshInterval applies without a quota, and matters only if the node has missed the notice of a new one.
	policyRefreshInterval = 20 * time.Second
	// maxRefreshWait is how long after the start of a refresh a request may wait for it.
	maxRefreshWait = 100 * time.Millisecond
	// maxNewQuotaWait replaces it for the first refresh after a notice, when the status is known to be obsolete.
	maxNewQuotaWait = time.Second
	refreshTimeout  = 5 * time.Second
	// maxObsoleteTime is how long after that first refresh a status counts as obsolete. It then applies again, because a shard may stay
	// without a leader, or have lost the revision with a site. Meanwhile a failed refresh is repeated after obsoleteRetryDelay.
	maxObsoleteTime    = measureTimeout
	obsoleteRetryDelay = 100 * time.Millisecond
	// The timeout of a notice doubles from noticeTimeout to maxNoticeTimeout.
	noticeTimeout    = 250 * time.Millisecond
	maxNoticeTimeout = time.Second
)

// quotaRequest is the payload of methodGetQuotaStatus, and without Uploads that of methodNotifyQuota.
type quotaRequest struct {
	Tenant ids.Tenant
	// MinRevision is that of the latest quota of which the sender knows.
	MinRevision int64
	Uploads     []upload
	// Part asks for quotaReply.IsOwnExcess instead of the status.
	Part *requestPart `json:",omitempty"`
}

// requestPart is a file that arrives while the allowance is full.
type requestPart struct {
	Hash ids.Hash
	// OtherHashes holds the distinct other files that its request names.
	OtherHashes []ids.Hash
	// PrecedingBytes is the size of the files that the request has carried before it.
	PrecedingBytes int64
}

type quotaReply struct {
	custody.QuotaStatus
	IsOwnExcess bool `json:",omitempty"`
}

// upload is a stored file. A repeated one counts too, because it restarts the grace period.
type upload struct {
	Hash ids.Hash
	// Size is 0 in the report that a step lists the file.
	Size int64
	// Class is 1 if a node of release 0.3 reports the file of an action, which does not count.
	Class uint8 `json:",omitempty"`
}

func (u upload) isListed() bool { return u.Size == 0 }

type cachedQuota struct {
	mutex       sync.Mutex
	status      custody.QuotaStatus
	minRevision int64
	// refreshTime is the start of the latest refresh, and refreshed is closed at its end.
	refreshTime, refreshEndTime time.Time
	refreshed                   chan struct{}
	// waitDeadline is in the future if status is too old to be used without a wait for refreshed.
	waitDeadline time.Time
	// obsoleteDeadline is maxObsoleteTime after the first refresh for minRevision.
	obsoleteDeadline time.Time
	// isStatusOld is set until the end of a refresh that follows an idle period.
	isStatusOld       bool
	unreportedUploads map[ids.Hash]upload
}

func (s *Service) getMeasureInterval() time.Duration {
	return min(max(time.Duration(s.options.ShardCount)*measureIntervalPerShard, minMeasureInterval), maxMeasureInterval)
}

// loadOrCreate returns the *T that values has for tenant.
func loadOrCreate[T any](values *sync.Map, tenant ids.Tenant) *T {
	value, isFound := values.Load(tenant)
	if !isFound {
		value, _ = values.LoadOrStore(tenant, new(T))
	}
	typed, _ := value.(*T)
	return typed
}

// getQuotaStatus returns the last known status, or one that allows all if that is obsolete. The first requests after an idle period wait briefly for a new one.
// If the old status is a refusal, they wait until the refresh ends, or fail with ctx.
func (s *Service) getQuotaStatus(ctx context.Context, tenant ids.Tenant, isRefusal func(custody.QuotaStatus) bool) (custody.QuotaStatus, error) {
	cached, now := loadOrCreate[cachedQuota](&s.cachedQuotas, tenant), time.Now()
	cached.mutex.Lock()
	s.refreshIfDue(tenant, cached, now)
	refreshed, deadline := cached.refreshed, cached.waitDeadline
	if cached.isStatusOld && isRefusal(cached.status) {
		deadline = now.Add(refreshTimeout)
	}
	cached.mutex.Unlock()
	if deadline.After(now) {
		select {
		case <-refreshed:
		case <-time.After(deadline.Sub(now)):
		case <-ctx.Done():
			return custody.QuotaStatus{}, problem.Unavailablef(problem.ReasonTimeout, "the tenant's usage could not be measured in time").WithNotApplied()
		}
	}
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	if cached.isObsolete() {
		return custody.QuotaStatus{}, nil
	}
	return cached.status, nil
}

// waitForNewQuota returns once the cached status is not obsolete, or fails with ctx.
func (s *Service) waitForNewQuota(ctx context.Context, tenant ids.Tenant) error {
	cached := loadOrCreate[cachedQuota](&s.cachedQuotas, tenant)
	for isFirst := true; ; isFirst = false {
		cached.mutex.Lock()
		s.refreshIfDue(tenant, cached, time.Now())
		refreshed, isObsolete := cached.refreshed, cached.isObsolete()
		cached.mutex.Unlock()
		if !isObsolete {
			return nil
		}
		if !isFirst {
			refreshed = nil // It may be closed already.
		}
		select {
		case <-refreshed:
		case <-time.After(obsoleteRetryDelay):
		case <-ctx.Done():
			return problem.Unavailablef(problem.ReasonTimeout, "the tenant's usage could not be compared with its new quota in time").WithNotApplied()
		}
	}
}

// isObsolete requires the lock.
func (c *cachedQuota) isObsolete() bool {
	return c.status.QuotaRevision < c.minRevision && time.Now().Before(c.obsoleteDeadline)
}

// peekQuota waits for no refresh. mayRefuseUploads is also true for a quota whose status is old.
func (s *Service) peekQuota(tenant ids.Tenant) (mayHaveQuota, mayRefuseUploads bool) {
	cached := loadOrCreate[cachedQuota](&s.cachedQuotas, tenant)
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	s.refreshIfDue(tenant, cached, time.Now())
	return cached.mayHaveQuota(), cached.mayHaveQuota() && cached.isStatusOld || cached.status.CheckUpload() != nil
}

func (c *cachedQuota) mayHaveQuota() bool {
	return c.status.QuotaBytes > 0 || c.status.QuotaRevision < c.minRevision
}

// refreshIfDue requires the lock of cached.
func (s *Service) refreshIfDue(tenant ids.Tenant, cached *cachedQuota, now time.Time) {
	interval, age := policyRefreshInterval, now.Sub(cached.refreshTime)
	if cached.mayHaveQuota() {
		interval = s.getMeasureInterval()
	}
	needsRetry := cached.isObsolete() && !cached.refreshEndTime.Before(cached.refreshTime) && now.Sub(cached.refreshEndTime) >= obsoleteRetryDelay
	if age < interval && !needsRetry || s.options.CheckServing() != nil {
		return
	}
	minRevision := cached.minRevision
	switch {
	case cached.refreshTime.IsZero() && cached.status.QuotaRevision < minRevision:
		cached.waitDeadline, cached.obsoleteDeadline = now.Add(maxNewQuotaWait), now.Add(maxObsoleteTime)
	case cached.refreshTime.IsZero() && !s.options.Transport.GetClusterVersion().IsActive(clusterversion.CorrectedRules):
		// No round delivers a notice that this node missed before its start. Revision 1 makes the meter read a cached absence of a quota again.
		cached.waitDeadline, minRevision = now.Add(maxNewQuotaWait), max(minRevision, 1)
	case cached.refreshTime.IsZero() || cached.mayHaveQuota() && age >= 2*interval:
		cached.waitDeadline = now.Add(maxRefreshWait)
	}
	cached.isStatusOld = cached.isStatusOld || age >= 2*interval && now.Sub(cached.refreshEndTime) >= interval
	request, refreshed := quotaRequest{Tenant: tenant, MinRevision: minRevision, Uploads: slices.Collect(maps.Values(cached.unreportedUploads))}, make(chan struct{})
	cached.refreshTime, cached.refreshed, cached.unreportedUploads = now, refreshed, nil
	go func() {
		defer close(refreshed)
		status, err := s.requestQuotaStatus(s.lifetime, request)
		cached.mutex.Lock()
		defer cached.mutex.Unlock()
		cached.isStatusOld, cached.refreshEndTime = false, time.Now()
		if err != nil {
			slog.Debug("the quota status of a tenant is not refreshed", "error", err)
		} else if status.QuotaRevision >= cached.status.QuotaRevision {
			cached.status = status.QuotaStatus
		}
	}()
}

// requestQuotaStatus calls the live node of this site that meters the tenant.
func (s *Service) requestQuotaStatus(ctx context.Context, request quotaRequest) (status quotaReply, err error) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	node := s.selectMeterNode(request.Tenant)
	if node == s.options.Transport.GetSelf() {
		return s.measureQuotaStatus(ctx, request)
	}
	payload, err := json.Marshal(request)
	if err == nil {
		payload, err = s.options.Transport.Call(ctx, node, transport.ChannelRequest, methodGetQuotaStatus, payload)
	}
	if err == nil {
		err = json.Unmarshal(payload, &status)
	}
	return status, err
}

func (s *Service) selectMeterNode(tenant ids.Tenant) ids.NodeID {
	self, nodes := s.options.Transport.GetSelf(), s.options.GetSiteNodes()
	for offset := range nodes {
		if node := nodes[(hashTenant(tenant)+offset)%len(nodes)]; node == self || s.options.IsUp(node) {
			return node
		}
	}
	return self
}

// addUpload reports a file with the next refresh, which it starts itself if no request does.
func (s *Service) addUpload(tenant ids.Tenant, file upload) {
	cached := loadOrCreate[cachedQuota](&s.cachedQuotas, tenant)
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	if !cached.mayHaveQuota() {
		return
	}
	if cached.unreportedUploads == nil {
		cached.unreportedUploads = map[ids.Hash]upload{}
		time.AfterFunc(s.getMeasureInterval(), func() {
			cached.mutex.Lock()
			defer cached.mutex.Unlock()
			if len(cached.unreportedUploads) > 0 && s.lifetime.Err() == nil {
				s.refreshIfDue(tenant, cached, time.Now())
			}
		})
	}
	if known, isKnown := cached.unreportedUploads[file.Hash]; !isKnown || !known.isListed() {
		cached.unreportedUploads[file.Hash] = file
	}
}

// isOwnExcess reports whether the allowance is full only through an earlier attempt of part's request. Without the meter, the last verdict holds.
func (s *Service) isOwnExcess(ctx context.Context, tenant ids.Tenant, part requestPart) bool {
	reply, err := s.requestQuotaStatus(ctx, quotaRequest{Tenant: tenant, Part: &part})
	return err == nil && reply.IsOwnExcess
}

// notifyNodes returns nil once a majority of each site has the notice of a new quota. The other nodes get it in their next freshness round.
func (s *Service) notifyNodes(ctx context.Context, tenant ids.Tenant, quotaRevision int64) error {
	payload, _ := json.Marshal(quotaRequest{Tenant: tenant, MinRevision: quotaRevision}) // Integers always encode.
	siteNodes, peerNodes := s.options.GetSiteNodes(), s.options.GetPeerNodes()
	unconfirmed := slices.Concat(siteNodes, peerNodes)
	hasMajority := func(nodes []ids.NodeID) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(nodes), func(node ids.NodeID) bool { return slices.Contains(unconfirmed, node) })) > len(nodes)
	}
	for timeout := noticeTimeout; timeout <= maxNoticeTimeout; timeout *= 2 {
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		replies := s.options.Transport.CallEach(attemptContext, unconfirmed, s.options.IsUp, methodNotifyQuota, payload)
		cancel()
		unconfirmed = slices.DeleteFunc(unconfirmed, func(node ids.NodeID) bool {
			_, hasReplied := replies[node]
			return hasReplied
		})
		if hasMajority(siteNodes) && hasMajority(peerNodes) {
			return nil
		}
	}
	return problem.Unavailablef(problem.ReasonOutcomeUnknown, "the policy is stored, but nodes %v may still apply the previous quota, so repeat the command", unconfirmed)
}

func (s *Service) handleQuotaNotice(call *transport.Request) {
	var notice quotaRequest
	if err := json.Unmarshal(call.Payload, &notice); err != nil {
		call.Fail(err)
		return
	}
	s.applyQuotaNotice(notice.Tenant, notice.MinRevision)
	call.Reply()
}
