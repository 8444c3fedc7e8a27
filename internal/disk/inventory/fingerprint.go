package inventory

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

const (
	// headLength reaches past the empty batches with which the logs of any two nodes may start.
	headLength = 1024
	// tailLength may be short, because the tail must also match at the same offset.
	tailLength = 64
)

// fingerprint identifies the first length bytes of a file. The hashes of their head and tail tell a
// damaged file, which is worth salvaging, from another node's. All hashes are 0 if only length is known.
type fingerprint struct {
	length                          int64
	contentHash, headHash, tailHash uint64
}

// fingerprintWriter computes the fingerprint of the bytes written so far.
type fingerprintWriter struct {
	length     int64
	hasher     xxh3.Hasher
	head, tail []byte
}

func (w *fingerprintWriter) Write(data []byte) (int, error) {
	w.length += int64(len(data))
	w.head = append(w.head, data[:min(len(data), headLength-len(w.head))]...)
	w.tail = append(w.tail, data[max(0, len(data)-tailLength):]...)
	w.tail = append(w.tail[:0], w.tail[max(0, len(w.tail)-tailLength):]...)
	return w.hasher.Write(data)
}

func (w *fingerprintWriter) getFingerprint() fingerprint {
	return fingerprint{w.length, w.hasher.Sum64(), xxh3.Hash(w.head), xxh3.Hash(w.tail)}
}

// readFingerprint reads at most maxLength bytes. With an error, it covers those that were readable.
func readFingerprint(fileSystem vfs.FS, path string, maxLength int64) (fingerprint, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return fingerprint{}, err
	}
	var writer fingerprintWriter
	_, err = io.Copy(&writer, io.LimitReader(file, maxLength))
	return writer.getFingerprint(), errors.Join(err, file.Close())
}
