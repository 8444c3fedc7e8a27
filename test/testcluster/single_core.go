package testcluster

import (
	"fmt"
	"path/filepath"
	"testing"
)

// singleCoreScript takes the program. It selects the last core that this process may use.
const singleCoreScript = `#!/bin/sh
cores=$(taskset --cpu-list --pid $$)
exec taskset --cpu-list "${cores##*[ ,-]}" '%s' "$@"
`

// GetSingleCoreExecutable returns a program for Options.Executable, with which all processes share one core.
func GetSingleCoreExecutable(t testing.TB) string {
	scriptPath := filepath.Join(t.TempDir(), "single-core")
	writeScript(t, scriptPath, fmt.Sprintf(singleCoreScript, GetExecutable(t)))
	return scriptPath
}
