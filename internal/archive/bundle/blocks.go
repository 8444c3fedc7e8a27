package bundle

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/base/ids"
)

// blockSize is the number of a root's bytes that one checksum covers.
const blockSize = 1 << 20

func countBlocks(size int64) int64 { return (size + blockSize - 1) / blockSize }

func getStoredSize(size int64) int64 { return size + countBlocks(size)*checksumSize }

// computeBlockChecksum depends on the root and the position, so a block of another bundle or offset does not match.
func computeBlockChecksum(root Content, position int64, block []byte) uint64 {
	return xxh3.HashSeed(block, binary.BigEndian.Uint64(root.Hash[:])+uint64(position))
}

// blockReader returns the bytes of a root up to end, each block only once its checksum has matched.
type blockReader struct {
	source io.Reader
	root   Content
	// position is that of the next block in the root. Bytes before start are skipped.
	position, start, end int64
	// hasher, if not nil, must match all its files before the last block is returned.
	hasher *prefixHasher

	buffer, unread []byte
	err            error
}

func (r *blockReader) Read(destination []byte) (int, error) {
	if len(r.unread) == 0 && r.err == nil {
		r.err = r.readBlock()
	}
	count := copy(destination, r.unread)
	r.unread = r.unread[count:]
	return count, r.err
}

func (r *blockReader) readBlock() error {
	if r.position >= r.end {
		return io.EOF
	}
	size := min(blockSize, r.root.Size-r.position)
	if r.buffer == nil {
		r.buffer = make([]byte, size+checksumSize)
	}
	if err := readFull(r.source, r.buffer[:size+checksumSize]); err != nil {
		return err
	}
	if computeBlockChecksum(r.root, r.position, r.buffer[:size]) != binary.BigEndian.Uint64(r.buffer[size:]) {
		return newDamageError("the checksum at position %d of file %s does not match", r.position, r.root.Hash)
	}
	block := r.buffer[:min(size, r.end-r.position)]
	if r.hasher != nil {
		r.hasher.addBytes(block)
		if len(r.hasher.mismatches) > 0 {
			return newDamageError("the SHA-256 of file %s does not match", r.hasher.mismatches[0].Hash)
		}
	}
	r.unread = block[max(0, r.start-r.position):]
	r.position += size
	return nil
}

// prefixHasher finds in one pass which files are prefixes of a stream.
type prefixHasher struct {
	digest   hash.Hash
	position int64
	// pending is sorted by descending size, the results by ascending size.
	pending, matches, mismatches []Content
}

func newPrefixHasher(files []Content) *prefixHasher {
	hasher := &prefixHasher{digest: sha256.New(), pending: files}
	hasher.addBytes(nil) // This decides on empty files.
	return hasher
}

func (h *prefixHasher) addBytes(data []byte) {
	for index, file := range slices.Backward(h.pending) {
		count := file.Size - h.position
		if count > int64(len(data)) {
			break
		}
		h.digest.Write(data[:count])
		data, h.position, h.pending = data[count:], file.Size, h.pending[:index]
		if ids.Hash(h.digest.Sum(nil)) == file.Hash {
			h.matches = append(h.matches, file)
		} else {
			h.mismatches = append(h.mismatches, file)
		}
	}
	h.digest.Write(data)
	h.position += int64(len(data))
}
