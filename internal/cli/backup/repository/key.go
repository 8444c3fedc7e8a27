package repository

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/ids"
)

const (
	maxKeyFileSize = 64 << 10
	// The age format adds chunkOverhead bytes to every chunk of chunkSize bytes. An empty file has one chunk.
	chunkSize, chunkOverhead = 64 << 10, 16
)

// Key encrypts the objects of one repository. Its public part is stored nowhere, so nobody without the key can write a valid object.
type Key struct {
	identity *age.X25519Identity
	// headerSize is the length of a ciphertext without its chunks.
	headerSize int64
}

func newKey(identity *age.X25519Identity) (*Key, error) {
	ciphertext, err := age.EncryptReader(bytes.NewReader(nil), identity.Recipient())
	if err != nil {
		return nil, err
	}
	size, err := io.Copy(io.Discard, ciphertext)
	return &Key{identity: identity, headerSize: size - chunkOverhead}, err
}

// GenerateKey returns a new random key.
func GenerateKey() (*Key, error) {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		return nil, err
	}
	return newKey(identity)
}

// ReadKeyFile reads the result of WriteFile.
func ReadKeyFile(path string) (*Key, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxKeyFileSize))
	if err != nil {
		return nil, err
	}
	key, err := parseKey(string(content))
	if err != nil {
		return nil, fmt.Errorf("%s is not a key file of `serafin backup init`: %w", path, err)
	}
	return key, nil
}

// parseKey never quotes text in an error.
func parseKey(text string) (*Key, error) {
	var keyLines []string
	for line := range strings.Lines(strings.TrimPrefix(text, "\ufeff")) {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			keyLines = append(keyLines, line)
		}
	}
	if len(keyLines) == 1 {
		if identity, err := age.ParseX25519Identity(keyLines[0]); err == nil {
			return newKey(identity)
		}
	}
	return nil, errors.New("expected one line with a valid AGE-SECRET-KEY-1 value")
}

// WriteFile durably creates a file that the program age also reads. It never replaces one.
func (k *Key) WriteFile(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "# The key of a Serafin backup repository. Nothing can be restored without it.\n%s\n", k.identity)
	if err = errors.Join(err, file.Sync(), file.Close(), atomicfile.SyncPath(vfs.Default, filepath.Dir(path))); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

func (k *Key) getID() string {
	return ids.Hash(sha256.Sum256([]byte(k.identity.Recipient().String()))).String()
}

func (k *Key) computeCiphertextSize(plaintextSize int64) int64 {
	return k.headerSize + plaintextSize + chunkOverhead*max((plaintextSize+chunkSize-1)/chunkSize, 1)
}
