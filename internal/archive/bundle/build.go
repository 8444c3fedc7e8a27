package bundle

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"serafin.example/store/internal/base/ids"
)

// Source is the input of Build.
type Source struct {
	Header
	// Files may be in any order and have duplicates.
	Files []Content
	// Open is called for each stored root, and for no other file: once, unless RunSpoolWrite has failed.
	Open func(ctx context.Context, file Content) (io.ReadCloser, error)
	// IsExternal, if not nil, selects the roots whose bytes are omitted. A prefix of a stored root is never external.
	IsExternal func(file Content) bool
	// SpoolDirectory holds the unlinked temporary file of a large bundle. Empty means that of the operating system.
	SpoolDirectory string
	// RunSpoolWrite, if not nil, runs each write to that file, or refuses it. After any error, the bundle
	// releases the file and opens its roots again for each pass over its bytes, with the context of Build.
	RunSpoolWrite func(byteCount int, write func() error) error
}

// Bundle is a complete bundle that has yet to be stored. Equal sources give equal bytes.
type Bundle struct {
	Manifest
	Name Name
	Size int64

	content *spool
	// replay replaces content once that is discarded.
	replay *replay
}

// NewReader returns an independent reader of all bytes.
func (b *Bundle) NewReader() *io.SectionReader {
	if b.replay != nil {
		return io.NewSectionReader(b.replay, 0, b.Size)
	}
	return io.NewSectionReader(b.content, 0, b.Size)
}

// Close releases the temporary file.
func (b *Bundle) Close() error {
	if b.replay != nil {
		b.replay.closeStream()
	}
	return b.content.close()
}

// Build reads the roots of an envelope and verifies them against their hashes. The caller closes the result.
func Build(ctx context.Context, source Source) (*Bundle, error) {
	result := &Bundle{Manifest: Manifest{Header: source.Header}, content: &spool{directory: source.SpoolDirectory, runWrite: source.RunSpoolWrite}}
	err := result.addFiles(ctx, source)
	if result.content.isDiscarded {
		result.replay = &replay{writeBytes: func(destination io.Writer) error { return result.writeFromSource(ctx, source, destination) }}
	}
	if err == nil {
		err = result.addManifest()
	}
	if err != nil {
		return nil, errors.Join(err, result.Close())
	}
	return result, nil
}

// addFiles takes the longest remaining file as the next root. It sets each offset as if the manifest had one byte.
func (b *Bundle) addFiles(ctx context.Context, source Source) error {
	remaining := slices.Compact(slices.SortedFunc(slices.Values(source.Files), func(x, y Content) int {
		return cmp.Or(cmp.Compare(y.Size, x.Size), bytes.Compare(x.Hash[:], y.Hash[:]))
	}))
	for _, file := range remaining {
		if file.Size < 0 || file.Size > maxFileSize {
			return fmt.Errorf("file %s has the invalid size %d", file.Hash, file.Size)
		}
	}
	for len(remaining) > 0 {
		root, offset := remaining[0], 1+b.content.size
		if source.IsExternal != nil && source.IsExternal(root) {
			b.Files, remaining = append(b.Files, File{Content: root, Root: root}), remaining[1:]
			continue
		}
		hasher := newPrefixHasher(remaining)
		if err := copyRoot(ctx, source, root, hasher, b.content.appendBytes); err != nil {
			return fmt.Errorf("file %s: %w", root.Hash, err)
		}
		for _, file := range slices.Backward(hasher.matches) {
			b.Files = append(b.Files, File{Content: file, Root: root, Offset: offset})
		}
		remaining = hasher.mismatches
		slices.Reverse(remaining)
	}
	return nil
}

// copyRoot passes each block of root with its checksum to writeBlock, the last only if the SHA-256 matches.
func copyRoot(ctx context.Context, source Source, root Content, hasher *prefixHasher, writeBlock func([]byte) error) error {
	reader, err := source.Open(ctx, root)
	if err != nil {
		return err
	}
	defer reader.Close()
	buffer := make([]byte, min(blockSize, root.Size)+checksumSize)
	for position := int64(0); position < root.Size; position += blockSize {
		block := buffer[:min(blockSize, root.Size-position)]
		if _, err := io.ReadFull(reader, block); err != nil {
			return err
		}
		if hasher.addBytes(block); slices.Contains(hasher.mismatches, root) {
			break
		}
		if err := writeBlock(binary.BigEndian.AppendUint64(block, computeBlockChecksum(root, position, block))); err != nil {
			return err
		}
	}
	if !slices.Contains(hasher.matches, root) {
		return errors.New("its bytes have another SHA-256")
	}
	// Reading the end of the stream lets an HTTP client reuse its connection.
	_, err = io.Copy(io.Discard, io.LimitReader(reader, 1))
	return err
}

func (b *Bundle) addManifest() (err error) {
	if b.content.head, err = b.marshal(); err != nil {
		return err
	}
	manifestSize := int64(len(b.content.head))
	for index, file := range b.Files {
		if !file.IsExternal() {
			b.Files[index].Offset += manifestSize - 1
		}
	}
	b.Size = manifestSize + b.content.size
	digest := sha256.New()
	_, err = io.Copy(digest, b.NewReader())
	b.Name = Name{b.Version, b.StepHash, ids.Hash(digest.Sum(nil))}
	return err
}
