// Package bundle reads and writes the immutable object that holds one envelope with its files. See docs/formats.md.
package bundle

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/base/ids"
)

const (
	magic         = "SERAFINB"
	formatVersion = 1
	// preambleSize covers the magic, the format version and the size of the manifest.
	preambleSize    = len(magic) + 4 + 4
	checksumSize    = 8
	maxManifestSize = 1 << 30
)

// ErrDamaged means that bytes were read, and are wrong or end early. A failed read never wraps it.
var ErrDamaged = errors.New("damaged bundle")

func newDamageError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, arguments...))
}

// Header describes the envelope of a bundle, as of its last step.
type Header struct {
	EnvelopeKey ids.EnvelopeKey
	Version     uint32
	StepHash    ids.Hash
	// Record holds the steps. This package does not interpret it.
	Record []byte
}

// Manifest is the part of a bundle that precedes the roots.
type Manifest struct {
	Header
	Files FileTable
}

func (m *Manifest) marshal() ([]byte, error) {
	stored := StoredManifest{EnvelopeKey: m.EnvelopeKey[:], Version: m.Version, StepHash: m.StepHash[:], Record: m.Record, Files: m.Files.encode()}
	stored.Files.DataOffset = 0
	body, err := stored.MarshalVT()
	if len(body) > maxManifestSize {
		return nil, fmt.Errorf("the manifest has %d bytes; the limit is %d", len(body), maxManifestSize)
	}
	encoded := binary.BigEndian.AppendUint32([]byte(magic), formatVersion)
	encoded = append(binary.BigEndian.AppendUint32(encoded, uint32(len(body))), body...)
	return binary.BigEndian.AppendUint64(encoded, xxh3.Hash(encoded)), err
}

// ReadManifest reads exactly the manifest from the start of a bundle.
func ReadManifest(reader io.Reader) (*Manifest, error) {
	preamble := make([]byte, preambleSize)
	if err := readFull(reader, preamble); err != nil {
		return nil, err
	}
	size := int64(binary.BigEndian.Uint32(preamble[len(magic)+4:]))
	if string(preamble[:len(magic)]) != magic || size > maxManifestSize {
		return nil, newDamageError("invalid preamble %x", preamble)
	}
	buffer := bytes.NewBuffer(preamble) // It grows with the bytes that arrive, whatever a damaged size says.
	if count, err := buffer.ReadFrom(io.LimitReader(reader, size+checksumSize)); err != nil {
		return nil, err
	} else if count < size+checksumSize {
		return nil, newDamageError("the manifest ends after %d of %d bytes", count, size+checksumSize)
	}
	encoded := buffer.Next(preambleSize + int(size))
	if xxh3.Hash(encoded) != binary.BigEndian.Uint64(buffer.Bytes()) {
		return nil, newDamageError("the checksum of the manifest does not match")
	}
	if version := binary.BigEndian.Uint32(encoded[len(magic):]); version != formatVersion {
		return nil, fmt.Errorf("the bundle has format version %d; this program reads version %d", version, formatVersion)
	}
	return decodeManifest(encoded[preambleSize:], int64(len(encoded)+checksumSize))
}

func decodeManifest(encoded []byte, dataOffset int64) (*Manifest, error) {
	var stored StoredManifest
	if err := stored.UnmarshalVT(encoded); err != nil {
		return nil, newDamageError("decode the manifest: %v", err)
	}
	if len(stored.EnvelopeKey) != ids.EnvelopeKeyLength || len(stored.StepHash) != len(ids.Hash{}) {
		return nil, newDamageError("the envelope key has %d bytes and the step hash %d", len(stored.EnvelopeKey), len(stored.StepHash))
	}
	files, err := decodeFileTable(stored.Files.GetRoots(), dataOffset)
	if err != nil {
		return nil, err
	}
	return &Manifest{Header{ids.EnvelopeKey(stored.EnvelopeKey), stored.Version, ids.Hash(stored.StepHash), stored.Record}, files}, nil
}

// readFull differs from io.ReadFull in that it tells the end of the bundle from the io.ErrUnexpectedEOF of a broken connection.
func readFull(reader io.Reader, buffer []byte) error {
	for {
		count, err := reader.Read(buffer)
		switch buffer = buffer[count:]; {
		case len(buffer) == 0:
			return nil
		case err == io.EOF:
			return newDamageError("it is truncated")
		case err != nil:
			return err
		}
	}
}

// Name is the last element of a bundle's object key.
type Name struct {
	Version  uint32
	StepHash ids.Hash
	// Hash is the SHA-256 of the whole bundle.
	Hash ids.Hash
}

func (n Name) String() string { return fmt.Sprintf("%d-%s-%s", n.Version, n.StepHash, n.Hash) }

// ParseName is the inverse of Name.String.
func ParseName(text string) (Name, error) {
	if fields := strings.Split(text, "-"); len(fields) == 3 {
		version, versionErr := strconv.ParseUint(fields[0], 10, 32)
		stepHash, stepHashErr := ids.ParseHash(fields[1])
		hash, hashErr := ids.ParseHash(fields[2])
		if name := (Name{uint32(version), stepHash, hash}); errors.Join(versionErr, stepHashErr, hashErr) == nil && name.String() == text {
			return name, nil
		}
	}
	return Name{}, fmt.Errorf("bundle name %.200q is not VERSION-STEP_HASH-BUNDLE_SHA256", text)
}
