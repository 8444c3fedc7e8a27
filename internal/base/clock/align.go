package clock

import "time"

// AlignDelay shortens delay by less than granularity, so that it ends at a multiple of granularity on this
// process's clock. Timers that expire together wake a thread once.
func AlignDelay(delay, granularity time.Duration) time.Duration {
	return delay - ((ReadClock()+delay)%granularity+granularity)%granularity
}
