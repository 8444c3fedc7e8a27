//go:build !linux

package clock

import "time"

func readBootClock() time.Duration { return 0 }
