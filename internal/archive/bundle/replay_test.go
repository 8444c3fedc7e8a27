package bundle

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestRefusedSpoolWriteGivesTheSameBundle(t *testing.T) {
	contents := map[ids.Hash][]byte{}
	source := Source{SpoolDirectory: t.TempDir(), Open: func(_ context.Context, file Content) (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(contents[file.Hash])), nil
	}}
	first := bytes.Repeat([]byte{1}, maxSpoolMemorySize+2*blockSize)
	for _, content := range [][]byte{first, first[:100], bytes.Repeat([]byte{2}, blockSize+1)} {
		contents[sha256.Sum256(content)] = content
		source.Files = append(source.Files, Content{Hash: sha256.Sum256(content), Size: int64(len(content))})
	}
	spooled, err := Build(t.Context(), source)
	require.NoError(t, err)
	defer spooled.Close()

	writeCount := 0
	source.RunSpoolWrite = func(_ int, write func() error) error {
		if writeCount++; writeCount > 1 {
			return errors.New("the disk is full")
		}
		return write()
	}
	replayed, err := Build(t.Context(), source)
	require.NoError(t, err)
	defer replayed.Close()
	require.Equal(t, 2, writeCount)
	require.Nil(t, replayed.content.file)
	for range 2 {
		_, err := Verify(replayed.NewReader(), spooled.Name, nil)
		require.NoError(t, err)
	}

	first[len(first)-1] ^= 1
	_, err = io.Copy(io.Discard, replayed.NewReader())
	require.ErrorContains(t, err, "another SHA-256")
}
