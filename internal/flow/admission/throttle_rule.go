package admission

import (
	"maps"
	"time"

	"serafin.example/store/internal/base/ids"
)

// RowCost is the cost of one row of a list or of the feed. That of a download or an upload is its length.
const RowCost = 1 << 10

// ComputeSurveyCost returns the cost of one call of every shard of a site.
func ComputeSurveyCost(nodeCount, shardCount int) int64 {
	const rowsPerNode = 8
	return int64(nodeCount*rowsPerNode+shardCount) * RowCost
}

// allowances holds the cost that one tenant always gets at a node. Each create or action adds perStep, so that the reads and
// files of signing are no flood at any rate. A tenant can save the allowance of one second.
var allowances = [classCount]struct{ perSecond, perStep float64 }{
	ClassBulk:     {5000 * RowCost, 4 * RowCost},
	ClassDownload: {32 << 20, 2 << 20},
	ClassUpload:   {8 << 20, 1 << 20},
}

const (
	// maxThrottleWait exceeds the time for the largest single cost, so a lone sequential client is never refused.
	maxThrottleWait = time.Second
	// floodExpiry ends a flood after its last excess, and the throttling after the last step of another tenant.
	floodExpiry = 3 * time.Second

	// The two factors of the baseline cancel each other if 1% of the steps exceed it.
	baselineGrowth, baselineDecay = 1.1, 0.999
	initialBaseline, maxBaseline  = 2 * minRoundTrip, 250 * time.Millisecond
	// A step is slow above slowStepFactor times the baseline. The two factors of the rate cancel each other if 0.5% are.
	slowStepFactor        = 1.2
	rateGrowth, rateDecay = 1.0035, 0.5
	maxRateFactor         = 256
)

// tenantBalance holds a token bucket for each class. A negative balance is the cost that waits.
type tenantBalance struct {
	balances               [classCount]float64
	refillTime, excessTime time.Time
	// readBalance is the balance of ClassBulk by the rows that were read, without the limits of the pages in progress.
	readBalance float64
}

// throttleRule limits the tenants that exceed their allowances while the steps of other tenants are slow. A Limiter
// cannot do that, because one page or one file in progress at each node already saturates a leader or a disk.
// It reads no clock and has no lock. journal/tenant-floods.md has the measurements.
type throttleRule struct {
	tenants map[ids.Tenant]*tenantBalance
	// rateFactor multiplies the allowances. It is 0 while nothing is throttled, and otherwise at least 1.
	rateFactor float64
	// baseline estimates the 99th percentile of the latency of steps without a flood.
	baseline             time.Duration
	excessTime, stepTime time.Time
}

func newThrottleRule() throttleRule {
	return throttleRule{tenants: map[ids.Tenant]*tenantBalance{}, baseline: initialBaseline}
}

func (r *throttleRule) getRate(class Class) float64 {
	return allowances[class].perSecond * max(r.rateFactor, 1)
}

func (r *throttleRule) refillBalance(now time.Time, id ids.Tenant) *tenantBalance {
	if now.Sub(r.excessTime) > floodExpiry || now.Sub(r.stepTime) > floodExpiry {
		r.rateFactor = 0
	}
	tenant := r.tenants[id]
	if tenant == nil {
		tenant = &tenantBalance{}
		r.tenants[id] = tenant
	}
	elapsedSeconds := now.Sub(tenant.refillTime).Seconds()
	for class := range classCount {
		tenant.addAllowance(class, r.getRate(class)*elapsedSeconds)
	}
	tenant.refillTime = now
	return tenant
}

func (t *tenantBalance) addBalance(class Class, amount float64) {
	t.balances[class] = min(t.balances[class]+amount, allowances[class].perSecond)
}

func (t *tenantBalance) addAllowance(class Class, amount float64) {
	if t.addBalance(class, amount); class == ClassBulk {
		t.readBalance = min(t.readBalance+amount, allowances[class].perSecond)
	}
}

// isExceededBy also needs rows that were read, because pages with a high limit can be empty.
func (t *tenantBalance) isExceededBy(class Class, cost int64) bool {
	return t.balances[class] < float64(cost) && (class != ClassBulk || t.readBalance < allowances[class].perSecond/2)
}

// settlePage replaces the estimatedCost that chargeCost took for a page by its actualCost.
func (t *tenantBalance) settlePage(estimatedCost, actualCost int64) {
	t.addBalance(ClassBulk, float64(estimatedCost-actualCost))
	t.readBalance = max(t.readBalance-float64(actualCost), 0)
}

// chargeCost returns the time until the earlier costs of account are paid. It charges nothing if it refuses.
func (r *throttleRule) chargeCost(now time.Time, account Account, cost int64, mayRefuse bool) (delay time.Duration, isRefused bool) {
	tenant := r.refillBalance(now, account.Tenant)
	balance := &tenant.balances[account.Class]
	if r.rateFactor == 0 {
		*balance = max(*balance, 0)
	}
	if tenant.isExceededBy(account.Class, cost) {
		r.excessTime, tenant.excessTime = now, now
	}
	delay = time.Duration(max(-*balance, 0) / r.getRate(account.Class) * float64(time.Second))
	if mayRefuse && delay > maxThrottleWait {
		return 0, true
	}
	*balance -= float64(cost)
	return delay, false
}

// recordStep takes a successful create or action.
func (r *throttleRule) recordStep(now time.Time, id ids.Tenant, latency time.Duration) {
	tenant := r.refillBalance(now, id)
	for class := range classCount {
		tenant.addAllowance(class, allowances[class].perStep)
	}
	if now.Sub(tenant.excessTime) <= floodExpiry {
		return
	}
	r.stepTime = now
	switch hasFlood := now.Sub(r.excessTime) <= floodExpiry; {
	case !hasFlood && latency > r.baseline:
		r.baseline = min(time.Duration(float64(r.baseline)*baselineGrowth), maxBaseline)
	case !hasFlood:
		r.baseline = max(time.Duration(float64(r.baseline)*baselineDecay), time.Millisecond)
	case float64(latency) > slowStepFactor*float64(r.baseline):
		r.rateFactor = max(r.rateFactor*rateDecay, 1)
	default:
		r.rateFactor = min(r.rateFactor*rateGrowth, maxRateFactor)
	}
}

// removeIdleTenants bounds the memory by the number of active tenants.
func (r *throttleRule) removeIdleTenants(now time.Time) {
	maps.DeleteFunc(r.tenants, func(_ ids.Tenant, tenant *tenantBalance) bool { return now.Sub(tenant.refillTime) > floodExpiry })
}
