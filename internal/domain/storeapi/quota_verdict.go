package storeapi

import "serafin.example/store/internal/base/syncutil"

// QuotaVerdict is how a tenant's quota applies to the files of one request.
type QuotaVerdict struct {
	// Refusal is nil if the request may store new files.
	Refusal       error
	IsForEnvelope bool
	// CheckEnvelope may block. It returns the error of an action if the request's envelope certainly accepts no step.
	CheckEnvelope func() error
}

// QuotaDecision holds the verdict of a multipart request. It is safe for concurrent use.
type QuotaDecision struct {
	mutex   syncutil.ChannelMutex
	verdict *QuotaVerdict
}

// GetVerdict calls decide only the first time.
func (d *QuotaDecision) GetVerdict(decide func() QuotaVerdict) QuotaVerdict {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.verdict == nil {
		d.verdict = new(decide())
	}
	return *d.verdict
}
