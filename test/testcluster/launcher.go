package testcluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Launcher lets each process of a cluster run its own program.
type Launcher struct {
	// Path is the value for Options.Executable.
	Path string
	t    testing.TB
}

// launcherScript is called as `launcher node --config DIRECTORY ...`, where DIRECTORY has the name of the process.
const launcherScript = `#!/bin/sh
program="${0%/*}/${3##*/}"
[ -e "$program" ] || program="${0%/*}/default"
exec "$program" "$@"
`

// NewLauncher returns a Launcher that starts defaultExecutable until SetExecutable is called.
func NewLauncher(t testing.TB, defaultExecutable string) *Launcher {
	launcher := &Launcher{Path: filepath.Join(t.TempDir(), "launcher"), t: t}
	writeScript(t, launcher.Path, launcherScript)
	launcher.SetExecutable(defaultExecutable, "default")
	return launcher
}

// SetExecutable takes effect at the next start of the named nodes or the witness.
func (l *Launcher) SetExecutable(executable string, processNames ...string) {
	for _, name := range processNames {
		path := filepath.Join(filepath.Dir(l.Path), name)
		require.NoError(l.t, os.RemoveAll(path))
		require.NoError(l.t, os.Symlink(executable, path))
	}
}

// writeScript uses another process: a concurrent fork could inherit this one's descriptor, and cause ETXTBSY.
func writeScript(t testing.TB, path, script string) {
	requireOutput(t, "", "sh", "-c", `printf %s "$1" >"$0" && chmod 700 "$0"`, path, script)
}
