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
	"google.golang.org/protobuf/encoding/protowire"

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
	size := stored.SizeVT()
	if size > maxManifestSize {
		return nil, fmt.Errorf("the manifest has %d bytes; the limit is %d", size, maxManifestSize)
	}
	encoded := binary.BigEndian.AppendUint32(append(make([]byte, 0, preambleSize+size+checksumSize), magic...), formatVersion)
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(size))[:preambleSize+size]
	_, err := stored.MarshalToSizedBufferVT(encoded[preambleSize:])
	return binary.BigEndian.AppendUint64(encoded, xxh3.Hash(encoded)), err
}

// ReadManifest reads exactly the manifest from the start of a bundle.
func ReadManifest(reader io.Reader) (*Manifest, error) { return readManifest(reader, io.ReadAll) }

// ReadManifestWithoutRecord is ReadManifest in memory that does not depend on the size of the record, which the result lacks.
func ReadManifestWithoutRecord(reader io.Reader) (*Manifest, error) {
	return readManifest(reader, readAllExceptRecord)
}

// readManifest takes a readBody whose buffer grows with the bytes that arrive, whatever a damaged size says.
func readManifest(reader io.Reader, readBody func(io.Reader) ([]byte, error)) (*Manifest, error) {
	digest, preamble, checksum := xxh3.New(), make([]byte, preambleSize), make([]byte, checksumSize)
	hashed := io.TeeReader(reader, digest)
	if err := readFull(hashed, preamble); err != nil {
		return nil, err
	}
	size := int64(binary.BigEndian.Uint32(preamble[len(magic)+4:]))
	if string(preamble[:len(magic)]) != magic || size > maxManifestSize {
		return nil, newDamageError("invalid preamble %x", preamble)
	}
	remainder := &io.LimitedReader{R: hashed, N: size}
	body, err := readBody(remainder)
	if err != nil {
		return nil, err
	}
	if remainder.N > 0 {
		return nil, newDamageError("the manifest ends after %d of %d bytes", size-remainder.N, size)
	}
	if err := readFull(reader, checksum); err != nil {
		return nil, err
	}
	if digest.Sum64() != binary.BigEndian.Uint64(checksum) {
		return nil, newDamageError("the checksum of the manifest does not match")
	}
	if version := binary.BigEndian.Uint32(preamble[len(magic):]); version != formatVersion {
		return nil, fmt.Errorf("the bundle has format version %d; this program reads version %d", version, formatVersion)
	}
	return decodeManifest(body, int64(preambleSize)+size+checksumSize)
}

// readAllExceptRecord reads an encoded StoredManifest, and omits the field record if that starts within maxRecordOffset.
func readAllExceptRecord(reader io.Reader) ([]byte, error) {
	const recordFieldNumber, maxRecordOffset = 4, 256
	head, err := io.ReadAll(io.LimitReader(reader, maxRecordOffset))
	if err != nil {
		return nil, err
	}
	for offset := 0; offset < len(head); {
		number, wireType, tagSize := protowire.ConsumeTag(head[offset:])
		if tagSize > 0 && number == recordFieldNumber && wireType == protowire.BytesType {
			if length, lengthSize := protowire.ConsumeVarint(head[offset+tagSize:]); lengthSize > 0 && length <= maxManifestSize {
				head, reader = head[:offset:offset], io.MultiReader(bytes.NewReader(head[offset+tagSize+lengthSize:]), reader)
				if _, err := io.Copy(io.Discard, io.LimitReader(reader, int64(length))); err != nil {
					return nil, err
				}
			}
			break
		}
		_, _, fieldSize := protowire.ConsumeField(head[offset:])
		if fieldSize < 0 {
			break
		}
		offset += fieldSize
	}
	tail, err := io.ReadAll(reader)
	return append(head, tail...), err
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
