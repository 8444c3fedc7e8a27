package api

import (
	"context"

	"serafin.example/store/internal/base/timing"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/flow/admission"
)

// transferQuantum is the least number of bytes that a running transfer pays for at once.
const transferQuantum = 256 << 10

// downloadEstimate is paid before the length of a file is known. A larger one would make a burst of small downloads a flood.
const downloadEstimate = 64 << 10

// transferMeter charges the bytes of a download or an upload to its tenant. The zero value charges nothing.
type transferMeter struct {
	throttle     *admission.Throttle
	account      admission.Account
	prepaidBytes int64
}

func (c *call) isFileRoute() bool {
	pattern := c.route.pattern
	return pattern == filesPattern || pattern == filePattern || pattern == linksPattern || pattern == downloadPattern
}

// admitTransfer can wait and refuse, unless the request is a create or an action of ordinary size.
func (c *call) admitTransfer() error {
	account := c.account
	switch {
	case account.Class == admission.ClassTransfer:
		account.Class = admission.ClassUpload
	case !c.isFileRoute():
		return nil
	}
	prepaidBytes := int64(downloadEstimate)
	if account.Class == admission.ClassUpload {
		prepaidBytes = estimateBodyBytes(c.request.ContentLength, true)
	}
	if err := c.Admission.Throttle.AdmitCost(c.ctx, account, admission.RequestCost+prepaidBytes); err != nil {
		return err
	}
	c.meter = transferMeter{&c.Admission.Throttle, account, prepaidBytes}
	return nil
}

// chargeBytes may wait, which does not count towards the timeout of ctx. The caller notices the end of ctx itself.
func (m *transferMeter) chargeBytes(ctx context.Context, byteCount int) {
	if m.prepaidBytes -= int64(byteCount); m.throttle == nil || m.prepaidBytes >= 0 {
		return
	}
	span := timing.StartSpan(ctx)
	defer span.EndSpan(timing.StageAdmission, 0)
	defer watchdog.StartPause(ctx).EndPause()
	cost := max(-m.prepaidBytes, transferQuantum)
	_ = m.throttle.WaitForCost(ctx, m.account, cost)
	m.prepaidBytes += cost
}

func (m *transferMeter) refundPrepaidBytes() {
	if m.throttle != nil {
		m.throttle.RefundCost(m.account, m.prepaidBytes)
	}
}
