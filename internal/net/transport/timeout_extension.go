package transport

import "time"

// SetTimeoutExtension sets the time by which this process's scheduling delay extends the timeouts that suspect another node.
// isRepeated is false if one pause can explain that delay.
func (t *Transport) SetTimeoutExtension(extension time.Duration, isRepeated bool) {
	t.isDelayRepeated.Store(isRepeated)
	t.timeoutExtension.Store(int64(extension))
}

// GetSchedulingDelay returns a third of the extension, which covers the delays of a caller, a callee and the caller again.
// It is 0 on cores with time to spare, also after one pause.
func (t *Transport) GetSchedulingDelay() time.Duration {
	if !t.isDelayRepeated.Load() {
		return 0
	}
	return t.ExtendTimeout(0) / 3
}

// ExtendTimeout adds the last extension of SetTimeoutExtension to a timeout whose expiry causes more work, such as a
// dial, a hedge or an election. On saturated cores that work would make the next timeout expire too.
func (t *Transport) ExtendTimeout(timeout time.Duration) time.Duration {
	return timeout + time.Duration(t.timeoutExtension.Load())
}
