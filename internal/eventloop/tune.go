package eventloop

import (
	"os"
	"strconv"
	"time"
)

func tune(name string, d time.Duration) time.Duration {
	if v, err := strconv.Atoi(os.Getenv("X_" + name)); err == nil {
		return time.Duration(v)
	}
	return d
}
