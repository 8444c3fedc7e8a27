// Package objectstore stores named objects in a directory or an S3 bucket, for the archive and for backups.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"strings"
	"time"
)

// ToEnd is the length with which Get reads the rest of an object.
const ToEnd = -1

const s3Scheme = "s3://"

// ErrNotFound means that the directory or bucket exists and lacks the object. No other error proves an absence.
var ErrNotFound = errors.New("object not found")

// Object is an entry of a listing.
type Object struct {
	Key  string
	Size int64
	// ModificationTime is by the clock of the store.
	ModificationTime time.Time
}

// Store is safe for concurrent use. A key is a relative, slash-separated path without a tilde.
type Store interface {
	// Put creates or replaces an object atomically and durably, with the first size bytes of body.
	// A bucket needs the checksum first, so it buffers body in memory unless that is an io.ReaderAt and an io.Seeker.
	Put(ctx context.Context, key string, size int64, body io.Reader) error
	// Get returns length bytes from offset, or fewer if the object ends earlier.
	Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error)
	// GetUncached returns a whole object, bypassing the page cache of this machine.
	GetUncached(ctx context.Context, key string) (io.ReadCloser, error)
	// List yields the objects whose keys start with prefix and sort after startAfter, in byte order. An error ends it.
	List(ctx context.Context, prefix, startAfter string) iter.Seq2[Object, error]
	// ListRemnants yields the keys with prefix that have an unfinished upload or a noncurrent version, which List omits.
	// The keys are in any order, and may repeat. An error ends it.
	ListRemnants(ctx context.Context, prefix string) iter.Seq2[string, error]
	// Erase deletes the objects, object versions and unfinished uploads whose keys start with prefix, which must not be empty.
	Erase(ctx context.Context, prefix string) error
	// GetLockPeriod returns for how long S3 Object Lock prevents the deletion of a new object.
	GetLockPeriod(ctx context.Context) (time.Duration, error)
}

// IsS3 reports whether location names a bucket.
func IsS3(location string) bool { return strings.HasPrefix(location, s3Scheme) }

// Open returns the store at location, which is a directory or s3://BUCKET/PREFIX. It neither creates nor contacts it.
func Open(location, credentialsFile string) (Store, error) {
	switch {
	case IsS3(location):
		return openS3(location, credentialsFile)
	case location == "" || strings.Contains(location, "://"):
		return nil, fmt.Errorf("location %q is neither a directory nor s3://BUCKET/PREFIX", location)
	case credentialsFile != "":
		return nil, fmt.Errorf("location %q is a directory, which takes no credentials file", location)
	}
	return &directoryStore{root: location}, nil
}

// ReadAll returns the content of an object of at most maxSize bytes.
func ReadAll(ctx context.Context, store Store, key string, maxSize int64) ([]byte, error) {
	body, err := store.Get(ctx, key, 0, ToEnd)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	content, err := io.ReadAll(io.LimitReader(body, maxSize+1))
	if err != nil {
		return nil, fmt.Errorf("read object %q: %w", key, err)
	}
	if int64(len(content)) > maxSize {
		return nil, fmt.Errorf("object %q exceeds %d bytes", key, maxSize)
	}
	return content, nil
}

func validateKey(key string) error {
	if !fs.ValidPath(key) || key == "." || strings.Contains(key, temporaryMarker) {
		return fmt.Errorf("object key %q is not a relative path without a tilde", key)
	}
	return nil
}

func validatePrefix(prefix string) error { return validateKey(strings.TrimSuffix(prefix, "/")) }

type readCloser struct {
	io.Reader
	io.Closer
}
