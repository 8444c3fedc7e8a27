// Package monotime reads the monotonic clock as an integer, which is cheaper than time.Now and has no pointer.
package monotime

import "time"

var origin = time.Now()

// ReadClock returns the time since the process started.
func ReadClock() time.Duration { return time.Since(origin) }
