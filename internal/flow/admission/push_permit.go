package admission

import (
	"context"
	"time"

	"serafin.example/store/internal/base/ids"
)

// PushPermit covers bytes of a stored file on their way to the peer site.
type PushPermit struct {
	permit     Permit
	controller *Controller
	byteCount  int64
	grantTime  time.Time
}

// WaitForPushPermit precedes byteCount bytes of a stored file that are sent to the peer site. Its error is that of ctx.
func (c *Controller) WaitForPushPermit(ctx context.Context, tenant ids.Tenant, byteCount int64) (PushPermit, error) {
	permit, err := c.pushes.WaitForPermit(ctx, Account{tenant, ClassUpload}, byteCount)
	return PushPermit{permit, c, byteCount, time.Now()}, err
}

// Release also adds to the rate of this interval. Pushes start at once when a site returns, and the moving average
// would take seconds to follow. Bytes that took longer than an interval count for less, so a slow link gains no window.
func (p PushPermit) Release() {
	p.controller.pushBytesPerSecond.Add(int64(float64(p.byteCount) / max(time.Since(p.grantTime), updateInterval).Seconds()))
	p.permit.Release()
}
