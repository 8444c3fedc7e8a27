package bundle

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"strings"

	"serafin.example/store/internal/base/ids"
)

// RangeFunc reads length bytes of a bundle from offset.
type RangeFunc func(ctx context.Context, offset, length int64) (io.ReadCloser, error)

// GetEndOffset returns the offset in the bundle that follows the last block with bytes of f.
func (f File) GetEndOffset() int64 {
	return f.Offset + getStoredSize(min(f.Root.Size, countBlocks(f.Size)*blockSize))
}

// OpenFile returns length bytes of file from offset, or the rest if length is negative, with one call of getRange. It verifies
// the first block before it returns. A read of the whole file also verifies the SHA-256, before it returns the last block.
func OpenFile(ctx context.Context, getRange RangeFunc, file File, offset, length int64) (io.ReadCloser, error) {
	if length < 0 {
		length = file.Size - offset
	}
	switch {
	case file.IsExternal():
		return nil, fmt.Errorf("file %s is external to the bundle", file.Hash)
	case offset < 0 || length < 0 || length > file.Size-offset:
		return nil, fmt.Errorf("offset %d and length %d exceed the %d bytes of file %s", offset, length, file.Size, file.Hash)
	case length == 0:
		return io.NopCloser(strings.NewReader("")), nil
	}
	reader := &blockReader{root: file.Root, position: offset / blockSize * blockSize, start: offset, end: offset + length}
	if length == file.Size {
		reader.hasher = newPrefixHasher([]Content{file.Content})
	}
	storedStart, storedEnd := getStoredSize(reader.position), getStoredSize(min(file.Root.Size, countBlocks(reader.end)*blockSize))
	source, err := getRange(ctx, file.Offset+storedStart, storedEnd-storedStart)
	if err != nil {
		return nil, err
	}
	reader.source = source
	if err := reader.readBlock(); err != nil {
		source.Close()
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{reader, source}, nil
}

// Verify reads a whole bundle, and checks it against name and each stored file against its SHA-256. Unless visitRoot is nil, it
// gets the bytes of each stored root, which it need not read to the end. They belong to name only if Verify succeeds.
func Verify(reader io.Reader, name Name, visitRoot func(File, io.Reader) error) (*Manifest, error) {
	return verifyBundle(reader, name, ReadManifest, visitRoot)
}

// VerifyWithoutRecord is Verify in memory that does not depend on the size of the record, which the result lacks.
func VerifyWithoutRecord(reader io.Reader, name Name) (*Manifest, error) {
	return verifyBundle(reader, name, ReadManifestWithoutRecord, nil)
}

func verifyBundle(reader io.Reader, name Name, readManifest func(io.Reader) (*Manifest, error), visitRoot func(File, io.Reader) error) (*Manifest, error) {
	digest := sha256.New()
	reader = io.TeeReader(reader, digest)
	manifest, err := readManifest(reader)
	if err != nil {
		return nil, err
	}
	for group := range manifest.Files.GroupByRoot() {
		if !group[0].IsExternal() {
			if err := verifyRoot(reader, group, visitRoot); err != nil {
				return nil, err
			}
		}
	}
	if _, err := io.Copy(io.Discard, io.LimitReader(reader, 1)); err != nil { // A trailing byte changes the digest.
		return nil, err
	}
	if actual := (Name{manifest.Version, manifest.StepHash, ids.Hash(digest.Sum(nil))}); actual != name {
		return nil, newDamageError("its content is that of %s, not %s", actual, name)
	}
	return manifest, nil
}

func verifyRoot(source io.Reader, group FileTable, visitRoot func(File, io.Reader) error) error {
	contents := make([]Content, len(group))
	for index, file := range group {
		contents[index] = file.Content
	}
	reader := &blockReader{source: source, root: contents[0], end: contents[0].Size, hasher: newPrefixHasher(contents)}
	if len(reader.hasher.mismatches) > 0 {
		return newDamageError("file %s is listed as empty", reader.hasher.mismatches[0].Hash)
	}
	if visitRoot != nil {
		if err := visitRoot(group[0], reader); err != nil {
			return err
		}
	}
	_, err := io.Copy(io.Discard, reader)
	return err
}
