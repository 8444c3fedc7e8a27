package eventloop

import (
	"os"
	"strconv"
	"time"
)

// Tune is temporary.
func Tune(name string, d time.Duration) time.Duration {
	if v, err := strconv.Atoi(os.Getenv("X_" + name)); err == nil {
		return time.Duration(v)
	}
	return d
}
