package backup

import (
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVerifyFailsForEmptyRepository(t *testing.T) {
	location := Location{URL: t.TempDir(), KeyPath: filepath.Join(t.TempDir(), "backup.key")}
	require.NoError(t, location.CreateRepository(t.Context()))
	opened, err := location.OpenRepository(t.Context())
	require.NoError(t, err)
	_, err = Session{Repository: opened, Concurrency: 1, Notes: io.Discard}.VerifyRepository(t.Context())
	require.ErrorIs(t, err, errEmptyRepository)
}
