package blob

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"fmt"
	"hash"
	"slices"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/service"
)

// fingerprintedSize is the number of first bytes that tell most unrelated files apart.
const fingerprintedSize = 4 << 10

// Fingerprint is the start of the SHA-256 of a file's first fingerprintedSize bytes, or zero for a shorter file.
type Fingerprint [8]byte

// fileDigest computes the SHA-256, the size and the fingerprint of a file.
type fileDigest struct {
	hasher      hash.Hash
	size        int64
	fingerprint Fingerprint
}

func newFileDigest() fileDigest { return fileDigest{hasher: sha256.New()} }

func (d *fileDigest) addChunk(chunk []byte) error {
	missingLength := fingerprintedSize - d.size
	if d.size += int64(len(chunk)); d.size > service.MaxFileSize {
		return problem.Errorf(problem.TooLarge, "the file exceeds %d bytes", service.MaxFileSize)
	}
	if missingLength > 0 && d.size >= fingerprintedSize {
		d.hasher.Write(chunk[:missingLength])
		d.fingerprint, chunk = Fingerprint(d.hasher.Sum(nil)), chunk[missingLength:]
	}
	d.hasher.Write(chunk)
	return nil
}

func (d *fileDigest) getHash() ids.Hash { return ids.Hash(d.hasher.Sum(nil)) }

// ComputeFingerprint takes the first bytes of a file.
func ComputeFingerprint(head []byte) Fingerprint {
	digest := newFileDigest()
	_ = digest.addChunk(head[:min(len(head), fingerprintedSize)]) // That is below the size limit.
	return digest.fingerprint
}

// fileDescription is what a node needs to know of a base without reading it. It depends only on the content.
type fileDescription struct {
	size        int64
	fingerprint Fingerprint
	// hashState is the marshaled SHA-256 state after the last byte, or empty if it was not computed.
	hashState []byte
}

func (d *fileDigest) getDescription() fileDescription {
	state, _ := d.hasher.(encoding.BinaryMarshaler).MarshalBinary() // Never fails.
	return fileDescription{d.size, d.fingerprint, state}
}

// resumeDigest fails unless hashState is that of a file with the given hash.
func (d fileDescription) resumeDigest(expected ids.Hash) (fileDigest, error) {
	digest := fileDigest{sha256.New(), d.size, d.fingerprint}
	if digest.hasher.(encoding.BinaryUnmarshaler).UnmarshalBinary(d.hashState) != nil || digest.getHash() != expected {
		return fileDigest{}, fmt.Errorf("a hash state of length %d is not that of file %s", len(d.hashState), expected)
	}
	return digest, nil
}

func (d fileDescription) encodeDescription() []byte {
	return slices.Concat(binary.BigEndian.AppendUint64(d.fingerprint[:], uint64(d.size)), d.hashState)
}

// decodeDescription does not retain payload.
func decodeDescription(payload []byte) (fileDescription, error) {
	const sizeOffset, stateOffset = len(Fingerprint{}), len(Fingerprint{}) + 8
	if len(payload) < stateOffset {
		return fileDescription{}, fmt.Errorf("file description has invalid length %d", len(payload))
	}
	return fileDescription{int64(binary.BigEndian.Uint64(payload[sizeOffset:])), Fingerprint(payload), slices.Clone(payload[stateOffset:])}, nil
}
