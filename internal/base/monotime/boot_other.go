//go:build !linux

package monotime

import "time"

func readBootClock() time.Duration { return 0 }
