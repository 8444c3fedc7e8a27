package multiraft

import (
	"os"
	"strings"
)

// The letters of the environment variable X select the batching variants that BenchmarkCommit compares.
var xv = os.Getenv("X")
var xHold, xMerge, xProp = strings.Contains(xv, "H"), strings.Contains(xv, "M"), strings.Contains(xv, "P")
var xMem = func() uint64 {
	if strings.Contains(xv, "S") {
		return 16 << 20
	}
	return memTableSize
}()
var xN, xQ = strings.Contains(xv, "N"), strings.Contains(xv, "Q")
