package repository

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"iter"
	"regexp"
	"strings"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/backupapi"
)

// A shared root is a file that bundles leave out. A run writes the envelope's reference, then the root, and then the bundle.
const (
	rootsPrefix         = "roots/"
	rootContentName     = "content"
	referenceNamePrefix = "references/"
)

func getRootPrefix(root ids.FileKey) string {
	return fmt.Sprintf("%s%x/%x/", rootsPrefix, root[:1], root)
}

// CopyFile fails unless source has exactly the bytes of file.
func CopyFile(destination io.Writer, source io.Reader, file ids.FileInfo) error {
	digest := sha256.New()
	size, err := io.Copy(io.MultiWriter(destination, digest), io.LimitReader(source, file.Size+1))
	if err == nil && (size != file.Size || ids.Hash(digest.Sum(nil)) != file.Key.GetHash()) {
		err = fmt.Errorf("the content does not have size %d and SHA-256 %s", file.Size, file.Key.GetHash())
	}
	return err
}

func getReferenceKey(root ids.FileKey, envelope ids.EnvelopeKey) string {
	return getRootPrefix(root) + referenceNamePrefix + backupapi.FormatKey(envelope)
}

// formatReference returns the key of a reference in the inventory.
func formatReference(root ids.FileKey, envelope ids.EnvelopeKey) string {
	return fmt.Sprintf("%x%x", root, envelope)
}

func parseReference(text string) (ids.FileKey, ids.EnvelopeKey, error) {
	decoded, _ := hex.DecodeString(text)
	if len(decoded) != ids.FileKeyLength+ids.EnvelopeKeyLength {
		return ids.FileKey{}, ids.EnvelopeKey{}, fmt.Errorf("%.200q is not the key of a reference", text)
	}
	return ids.FileKey(decoded), ids.EnvelopeKey(decoded[ids.FileKeyLength:]), nil
}

// VerifyRootReference checks what PutRootReference has written.
func (r *Repository) VerifyRootReference(ctx context.Context, root ids.FileKey, envelope ids.EnvelopeKey) error {
	return r.verifyName(ctx, getReferenceKey(root, envelope))
}

// PutRootReference records that a bundle of envelope may need root.
func (r *Repository) PutRootReference(ctx context.Context, root ids.FileKey, envelope ids.EnvelopeKey) error {
	return r.putBytes(ctx, getReferenceKey(root, envelope), nil)
}

// DeleteRootReference needs an exclusive lock.
func (r *Repository) DeleteRootReference(ctx context.Context, root ids.FileKey, envelope ids.EnvelopeKey) error {
	return r.eraseObjects(ctx, getReferenceKey(root, envelope))
}

// ListRootReferences ends after an error.
func (r *Repository) ListRootReferences(ctx context.Context, root ids.FileKey) iter.Seq2[ids.EnvelopeKey, error] {
	prefix := getRootPrefix(root) + referenceNamePrefix
	return func(yield func(ids.EnvelopeKey, error) bool) {
		for objectKey, err := range r.listKeys(ctx, prefix, "") {
			if key, parseErr := backupapi.ParseKey(strings.TrimPrefix(objectKey, prefix)); (err != nil || parseErr == nil) && !yield(key, err) {
				return
			}
		}
	}
}

var validReferenceKey = regexp.MustCompile(fmt.Sprintf(`^(roots/[0-9a-f]{2}/([0-9a-f]{%d})/)references/([0-9a-f]{66})$`, 2*ids.FileKeyLength))

// listReferenceDirectories yields each reference object under its key in the inventory. The names have rootContentName if that exists.
func (r *Repository) listReferenceDirectories(ctx context.Context) directories {
	return func(yield func(directory, error) bool) {
		var contentKey string
		for objectKey, err := range r.listKeys(ctx, rootsPrefix, "") {
			var listed directory
			if strings.HasSuffix(objectKey, "/"+rootContentName) {
				contentKey = objectKey // It sorts before the references.
			} else if match := validReferenceKey.FindStringSubmatch(objectKey); match != nil {
				if listed.key = match[2] + match[3]; contentKey == match[1]+rootContentName {
					listed.names = []string{rootContentName}
				}
			}
			if (err != nil || listed.key != "") && !yield(listed, err) {
				return
			}
		}
	}
}

// HasRoot does not read the root's bytes.
func (r *Repository) HasRoot(ctx context.Context, root ids.FileKey) (bool, error) {
	return r.hasObject(ctx, getRootPrefix(root)+rootContentName)
}

// PutRoot stores content once it has matched the hash of root.
func (r *Repository) PutRoot(ctx context.Context, root ids.FileInfo, content io.Reader) error {
	var verified spool
	defer verified.releaseStorage()
	if err := CopyFile(&verified, content, root); err != nil {
		return err
	}
	return r.putObject(ctx, getRootPrefix(root.Key)+rootContentName, root.Size, verified.newReader(0, root.Size))
}

// CopyRoot verifies the root while it writes it to destination.
func (r *Repository) CopyRoot(ctx context.Context, root ids.FileInfo, destination io.Writer) error {
	return r.readObject(ctx, getRootPrefix(root.Key)+rootContentName, func(plaintext io.Reader) error { return CopyFile(destination, plaintext, root) })
}

// DeleteRoot also deletes the root's references. It needs an exclusive lock.
func (r *Repository) DeleteRoot(ctx context.Context, root ids.FileKey) error {
	return r.eraseObjects(ctx, getRootPrefix(root))
}

// ListRoots yields each root that has content or a reference. It ends after an error.
func (r *Repository) ListRoots(ctx context.Context) iter.Seq2[ids.FileKey, error] {
	return func(yield func(ids.FileKey, error) bool) {
		var previous ids.FileKey
		for objectKey, err := range r.listKeys(ctx, rootsPrefix, "") {
			if err != nil {
				yield(ids.FileKey{}, err)
				return
			}
			if parts := strings.Split(objectKey, "/"); len(parts) > 3 {
				if decoded, _ := hex.DecodeString(parts[2]); len(decoded) == ids.FileKeyLength && ids.FileKey(decoded) != previous {
					if previous = ids.FileKey(decoded); !yield(previous, nil) {
						return
					}
				}
			}
		}
	}
}
