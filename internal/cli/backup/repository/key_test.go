package repository

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
)

func TestKeyFileSurvivesEditors(t *testing.T) {
	key, err := GenerateKey()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "backup.key")
	require.NoError(t, key.WriteFile(path))
	require.ErrorIs(t, key.WriteFile(path), os.ErrExist)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	text := string(content)
	for _, variant := range []string{text, "\ufeff" + text, strings.ReplaceAll(text, "\n", " \r\n"), strings.TrimSpace(text)} {
		parsed, err := parseKey(variant)
		require.NoError(t, err)
		require.Equal(t, key.getID(), parsed.getID())
	}
	for _, variant := range []string{"", text + text, text[:len(text)-2]} {
		_, err := parseKey(variant)
		require.Error(t, err)
		require.NotContains(t, err.Error(), key.identity.String()[:30])
	}
}

func TestCiphertextSizeIsExact(t *testing.T) {
	key, err := GenerateKey()
	require.NoError(t, err)
	for _, size := range []int64{0, 1, chunkSize - 1, chunkSize, chunkSize + 1, 3 * chunkSize} {
		ciphertext, err := age.EncryptReader(bytes.NewReader(make([]byte, size)), key.identity.Recipient())
		require.NoError(t, err)
		expectedSize, err := io.Copy(io.Discard, ciphertext)
		require.NoError(t, err)
		require.Equal(t, expectedSize, key.computeCiphertextSize(size), size)
	}
}

func FuzzParseKey(f *testing.F) {
	key, err := GenerateKey()
	require.NoError(f, err)
	f.Add("# comment\n" + key.identity.String())
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := parseKey(text); err == nil {
			require.Contains(t, text, parsed.identity.String())
		}
	})
}
