// Package variant selects the designs of journal/loop-wakeups.md by the environment variable VARIANT.
package variant

import (
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
)

// IsOn reports whether VARIANT lists name.
func IsOn(name string) bool { return slices.Contains(strings.Split(os.Getenv("VARIANT"), ","), name) }

// The variants.
var Raw, Netpoll, Inline, Timers, Nap, LongPass = IsOn("raw"), IsOn("np"), IsOn("in"), IsOn("tm"), IsOn("nap"), IsOn("pass")

// ApplyToRuntime applies the variants that are settings of the runtime.
func ApplyToRuntime() {
	for count := 1; count < 6; count++ {
		if IsOn("p" + strconv.Itoa(count)) {
			runtime.GOMAXPROCS(count)
		}
	}
	if IsOn("gc") {
		debug.SetGCPercent(400)
	}
	if IsOn("slack") {
		directory, _ := os.Open("/proc/self/task")
		names, _ := directory.Readdirnames(2)
		_ = os.WriteFile("/proc/"+names[1]+"/timerslack_ns", []byte("1000000"), 0)
	}
}
