package injector

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindPanic(t *testing.T) {
	for line, isPanic := range map[string]bool{
		"panic: runtime error: index out of range":  true,
		"fatal error: concurrent map writes":        true,
		`level=ERROR msg="http: panic serving ..."`: true,
		`level=INFO msg="node has started"`:         false,
	} {
		path := filepath.Join(t.TempDir(), "a1.log")
		require.NoError(t, os.WriteFile(path, []byte("first line\n"+line+"\n"), 0o600))
		found, err := findPanic(path)
		require.NoError(t, err)
		require.Equal(t, isPanic, found == line, line)
	}
}
