// Package repository reads and writes the encrypted objects of a backup. docs/formats.md describes the layout.
package repository

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"filippo.io/age"

	"serafin.example/store/internal/archive/objectstore"
)

// ErrDamaged is wrapped by the error for an object that is missing or unreadable, or has other bytes than were written.
var ErrDamaged = errors.New("the repository is damaged")

// ErrStore is wrapped by a failure of the object store, which says nothing about the object.
var ErrStore = errors.New("cannot access the repository")

func newDamageError(objectKey string, cause error) error {
	return fmt.Errorf("%w: object %s: %w", ErrDamaged, objectKey, cause)
}

func wrapStoreError(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", ErrStore, err)
	}
	return nil
}

// Repository is safe for concurrent use.
type Repository struct {
	store objectstore.Store
	key   *Key
	id    string
	// retryTimeout is how long a request is repeated after a transient failure of the store.
	retryTimeout time.Duration
	// transferredBytes counts the ciphertext that was read and written.
	transferredBytes atomic.Int64
	// endedLockKeys has the locks of this process that await their deletion.
	endedLockKeys sync.Map
	// unstoredPins has the checkpointPin for each object key that this process has yet to write.
	unstoredPins sync.Map
	// bypassedLockKey has the key of the last exclusive lock that has outlasted the timeout of LockSharedOrBypass.
	bypassedLockKey atomic.Value
	// hasSource is set once ReadSource has found one.
	hasSource atomic.Bool
}

// GetID returns the random id that Create has chosen.
func (r *Repository) GetID() string { return r.id }

// CountTransferredBytes returns the bytes that were read and written since Open.
func (r *Repository) CountTransferredBytes() int64 { return r.transferredBytes.Load() }

func (r *Repository) putObject(ctx context.Context, objectKey string, size int64, plaintext io.Reader) error {
	ciphertext, err := age.EncryptReader(plaintext, r.key.identity.Recipient())
	if err != nil {
		return err
	}
	var body spool
	defer body.releaseStorage()
	size = r.key.computeCiphertextSize(size)
	if _, err := io.CopyN(&body, ciphertext, size); err != nil {
		return err
	}
	if err = r.retryRequest(ctx, func() error { return r.store.Put(ctx, objectKey, size, body.newReader(0, size)) }); err == nil {
		r.transferredBytes.Add(size)
	}
	return err
}

// putNamedObject starts the plaintext with a line that has objectKey, so that no other object can take its place. The key of a bundle or a root has the hash instead.
func (r *Repository) putNamedObject(ctx context.Context, objectKey string, size int64, content io.Reader) error {
	return r.putObject(ctx, objectKey, int64(len(objectKey))+1+size, io.MultiReader(strings.NewReader(objectKey+"\n"), content))
}

func (r *Repository) putBytes(ctx context.Context, objectKey string, content []byte) error {
	return r.putNamedObject(ctx, objectKey, int64(len(content)), bytes.NewReader(content))
}

// readObject is readRawObject for the plaintext.
func (r *Repository) readObject(ctx context.Context, objectKey string, decode func(io.Reader) error) error {
	return r.readRawObject(ctx, objectKey, func(ciphertext io.Reader) error {
		plaintext, err := age.Decrypt(ciphertext, r.key.identity)
		if err != nil {
			return err
		}
		return decode(plaintext)
	})
}

func (r *Repository) readNamedObject(ctx context.Context, objectKey string, decode func(io.Reader) error) error {
	return r.readObject(ctx, objectKey, func(plaintext io.Reader) error {
		firstLine, err := io.ReadAll(io.LimitReader(plaintext, int64(len(objectKey))+1))
		if err != nil {
			return err
		} else if string(firstLine) != objectKey+"\n" {
			return errors.New("it has the content of another object")
		}
		return decode(plaintext)
	})
}

func (r *Repository) readBytes(ctx context.Context, objectKey string, decode func([]byte) error) error {
	return r.readNamedObject(ctx, objectKey, func(plaintext io.Reader) error {
		encoded, err := io.ReadAll(plaintext)
		if err != nil {
			return err
		}
		return decode(encoded)
	})
}

var validObjectKey = regexp.MustCompile(`^(repository\.json|source|checkpoint|unfinished-run|concurrent-runs|(checkpoint-pins|root-deletions)/\w+|locks/(shared|exclusive)-\w+|seal-keys/[0-9a-f]{64}|inventory/\w+/\w{26,}|` +
	`envelopes/\d+/[0-9a-f]{66}/(tombstone|pruned|\d+(-[0-9a-f]{64}){2}(\.open)?(\.superseded)?)|policies/[0-9a-f]{66}/\d+-\w+|` +
	`roots/[0-9a-f]{2}/[0-9a-f]+/(content|references/[0-9a-f]{66}))$`)

// listValidKeys is listKeys without the names that no command writes.
func (r *Repository) listValidKeys(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for objectKey, err := range r.listKeys(ctx, prefix, "") {
			if (err != nil || validObjectKey.MatchString(objectKey)) && !yield(objectKey, err) {
				return
			}
		}
	}
}

// listKeys ends after an error.
func (r *Repository) listKeys(ctx context.Context, prefix, startAfter string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for lastKey, retries := startAfter, (retrier{}); ; {
			var listErr error
			for object, err := range r.store.List(ctx, prefix, lastKey) {
				if listErr = err; err != nil {
					break
				} else if !yield(object.Key, nil) {
					return
				}
				lastKey, retries = object.Key, retrier{}
			}
			if listErr == nil {
				return
			} else if !retries.waitForRetry(ctx, listErr, r.retryTimeout) {
				yield("", wrapStoreError(listErr))
				return
			}
		}
	}
}

// findFirstKey returns "" if the listing is empty.
func (r *Repository) findFirstKey(ctx context.Context, prefix, startAfter string) (string, error) {
	for objectKey, err := range r.listKeys(ctx, prefix, startAfter) {
		return objectKey, err
	}
	return "", nil
}

func (r *Repository) hasObject(ctx context.Context, objectKey string) (bool, error) {
	first, err := r.findFirstKey(ctx, objectKey, "")
	return first == objectKey, err
}

func (r *Repository) eraseObjects(ctx context.Context, prefix string) error {
	return r.retryRequest(ctx, func() error { return r.store.Erase(ctx, prefix) })
}

// IsMissingObject reports whether err is the damage of an object that does not exist.
func IsMissingObject(err error) bool { return errors.Is(err, objectstore.ErrNotFound) }
