// Package prerequisite handles tests that need a tool, a privilege or a kernel feature.
package prerequisite

import (
	"os"
	"os/exec"
	"testing"
)

// ReportMissing skips the test, or fails it if the variable CI is set.
func ReportMissing(t testing.TB, format string, arguments ...any) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf(format, arguments...)
	}
	t.Skipf(format, arguments...)
}

// FindTool returns the path of the first of names that is installed.
func FindTool(t testing.TB, names ...string) string {
	t.Helper()
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	ReportMissing(t, "%s is not installed; .ci/run installs it", names[0])
	return ""
}
