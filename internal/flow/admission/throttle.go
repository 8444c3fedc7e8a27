package admission

import (
	"context"
	"sync"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
)

// Throttle paces the lists and feed reads, the downloads and the uploads of each tenant. An Account must have the
// class ClassBulk, ClassDownload or ClassUpload. It is safe for concurrent use.
type Throttle struct {
	mutex sync.Mutex
	rule  throttleRule
}

// AdmitCost waits for the tenant's turn, or returns an error with code Overloaded at once if that would take too long.
func (t *Throttle) AdmitCost(ctx context.Context, account Account, cost int64) error {
	return t.chargeAndWait(ctx, account, cost, true)
}

// WaitForCost is AdmitCost for a further part of admitted work. It fails only if ctx ends.
func (t *Throttle) WaitForCost(ctx context.Context, account Account, cost int64) error {
	return t.chargeAndWait(ctx, account, cost, false)
}

func (t *Throttle) chargeAndWait(ctx context.Context, account Account, cost int64, mayRefuse bool) error {
	t.mutex.Lock()
	delay, isRefused := t.rule.chargeCost(time.Now(), account, cost, mayRefuse)
	t.mutex.Unlock()
	if isRefused {
		return newRefusal(CauseTenantRate, "this tenant's requests of this kind exceed its rate at this node, and the steps of other tenants are slow")
	}
	if delay == 0 {
		return nil
	}
	return clock.Sleep(ctx, delay)
}

// IsDelaying reports whether AdmitCost would wait or refuse.
func (t *Throttle) IsDelaying(account Account) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	balance := t.rule.refillBalance(time.Now(), account.Tenant).balances[account.Class]
	return t.rule.rateFactor != 0 && balance < 0
}

// SettlePage follows AdmitCost for a page of a list or of the feed.
func (t *Throttle) SettlePage(tenant ids.Tenant, estimatedCost, actualCost int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.rule.refillBalance(time.Now(), tenant).settlePage(estimatedCost, actualCost)
}

// RefundCost returns the unused part of the estimate for a download or an upload.
func (t *Throttle) RefundCost(account Account, cost int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.rule.refillBalance(time.Now(), account.Tenant).addBalance(account.Class, float64(cost))
}

func (t *Throttle) recordStep(tenant ids.Tenant, latency time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.rule.recordStep(time.Now(), tenant, latency)
}

func (t *Throttle) removeIdleTenants(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.rule.removeIdleTenants(now)
}
