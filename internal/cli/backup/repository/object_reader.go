package repository

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/base/clock"
)

const (
	// maxReadAttemptCount bounds the consecutive attempts that yield no byte. The delay before each doubles from minReadRetryDelay.
	maxReadAttemptCount = 5
	minReadRetryDelay   = 125 * time.Millisecond
)

// errUnreadable is wrapped by the damage of an object whose reads fail while the store serves another. A transient failure must outlast the retry timeout.
var errUnreadable = errors.New("it is unreadable")

// isProvenDamage reports whether err justifies giving up an object. An unreadable one may be intact.
func isProvenDamage(err error) bool {
	return errors.Is(err, ErrDamaged) && !errors.Is(err, errUnreadable)
}

// objectReader continues an interrupted download, and tells a failure of the store from damage that a later stage finds.
type objectReader struct {
	ctx        context.Context
	repository *Repository
	objectKey  string
	body       io.ReadCloser
	offset     int64
	// hasResumed means that the bytes may be those of two versions of the object.
	hasResumed bool
	// failure wraps ErrDamaged or ErrStore.
	failure error
}

func (o *objectReader) closeBody() {
	if o.body != nil {
		_ = o.body.Close() // Nothing was written.
		o.body = nil
	}
}

func (o *objectReader) attemptRead(buffer []byte) (length int, err error) {
	if o.body == nil {
		if o.body, err = o.repository.store.Get(o.ctx, o.objectKey, o.offset, objectstore.ToEnd); err != nil {
			return 0, fmt.Errorf("open: %w", err)
		}
		o.hasResumed = o.offset > 0
	}
	length, err = o.body.Read(buffer)
	o.offset += int64(length)
	if o.repository.transferredBytes.Add(int64(length)); err != nil && !isEndOfObject(err) {
		o.closeBody()
	}
	return length, err
}

// isEndOfObject is false for the error of a request whose connection was closed, which wraps io.EOF.
func isEndOfObject(err error) bool { return err == io.EOF } //nolint:errorlint // io.Reader returns it unwrapped.

func (o *objectReader) Read(buffer []byte) (int, error) {
	var retries retrier
	for attemptCount := 1; o.failure == nil; attemptCount++ {
		switch length, err := o.attemptRead(buffer); {
		case err == nil || isEndOfObject(err):
			return length, err
		case length > 0:
			return length, nil
		case errors.Is(err, objectstore.ErrNotFound):
			o.failure = newDamageError(o.objectKey, objectstore.ErrNotFound)
		case attemptCount >= maxReadAttemptCount && objectstore.IsThrottled(err):
			if attemptCount = 0; !retries.waitForRetry(o.ctx, err, o.repository.retryTimeout) {
				o.failure = wrapStoreError(err)
			}
		case attemptCount > maxReadAttemptCount:
			o.failure = newDamageError(o.objectKey, fmt.Errorf("%w: %w", errUnreadable, err))
		case clock.Sleep(o.ctx, minReadRetryDelay<<(attemptCount-1)) != nil:
			o.failure = wrapStoreError(err)
		case attemptCount < maxReadAttemptCount:
		case retries.waitForRetry(o.ctx, err, o.repository.retryTimeout):
			attemptCount = 0
		case !o.canReadOtherObject():
			o.failure = wrapStoreError(err)
		}
	}
	if o.ctx.Err() != nil {
		o.failure = wrapStoreError(o.ctx.Err())
	}
	return 0, o.failure
}

func (o *objectReader) canReadOtherObject() bool {
	otherKey := DescriptorKey
	if o.objectKey == DescriptorKey {
		otherKey = sourceKey
	}
	_, err := objectstore.ReadAll(o.ctx, o.repository.store, otherKey, maxDescriptorSize)
	return err == nil
}

// readRawObject passes the stored bytes to decode, whose error counts as damage. That of a missing object also wraps objectstore.ErrNotFound.
func (r *Repository) readRawObject(ctx context.Context, objectKey string, decode func(io.Reader) error) error {
	reader := &objectReader{ctx: ctx, repository: r, objectKey: objectKey}
	defer reader.closeBody()
	switch err := decode(reader); {
	case reader.failure != nil:
		return reader.failure
	case err == nil || errors.Is(err, errSpool):
		return err
	case reader.hasResumed:
		return newDamageError(objectKey, fmt.Errorf("%w in one download: %w", errUnreadable, err))
	default:
		return newDamageError(objectKey, err)
	}
}
