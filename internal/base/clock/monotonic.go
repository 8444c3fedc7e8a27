// Package clock reads the monotonic clock as an integer, which is cheaper than time.Now and has no pointer.
// It also provides delays that a context cancels.
package clock

import "time"

var origin = time.Now()

// ReadClock returns the time since the process started.
func ReadClock() time.Duration { return time.Since(origin) }
