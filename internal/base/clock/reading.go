package clock

import "time"

// Reading holds all clocks of this machine at about one moment. The monotonic clock stops while a machine is
// suspended, and the wall clock can be set, so no single clock bounds the time that has passed.
type Reading struct {
	// Monotonic is the value of ReadClock, and Wall the time since the Unix epoch.
	Monotonic, Wall time.Duration
	// Boot also advances during a suspension that the kernel knows of. It is 0 on systems other than Linux.
	Boot time.Duration
}

// ReadClocks costs one system call.
func ReadClocks() Reading {
	now := time.Now()
	return Reading{Monotonic: now.Sub(origin), Wall: time.Duration(now.UnixNano()), Boot: readBootClock()}
}

// GetSteadyElapsed returns the time since start by the clocks that cannot be set.
func (r Reading) GetSteadyElapsed(start Reading) time.Duration {
	return max(r.Monotonic-start.Monotonic, r.Boot-start.Boot)
}

// GetMaxElapsed returns the longest time since start that any clock shows. The holder of a lease must use it:
// the result is too short only if all clocks have stopped.
func (r Reading) GetMaxElapsed(start Reading) time.Duration {
	return max(r.GetSteadyElapsed(start), r.Wall-start.Wall)
}
