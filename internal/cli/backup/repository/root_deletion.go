package repository

// The store may apply a failed DELETE after the prune has released its lock. So a record precedes the deletion of shared
// roots, and stays unless every request has succeeded. No new bundle relies on a root that such a record names.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/base/ids"
)

const rootDeletionsPrefix = "root-deletions/"

type rootDeletion struct {
	ExpiryTime time.Time `json:"expiry_time"`
	// Roots is a result of ids.JoinFileKeys.
	Roots []byte `json:"roots"`
}

// RunRootDeletions calls deleteObjects, which may delete roots and their references. It needs an exclusive lock.
func (r *Repository) RunRootDeletions(ctx context.Context, roots []ids.FileKey, deleteObjects func(context.Context) error) error {
	if len(roots) == 0 {
		return deleteObjects(ctx)
	}
	// Release 0.3 ignores the record, but refuses formatVersion.
	if found, err := r.readDescriptor(ctx); err != nil {
		return err
	} else if found.Version < formatVersion {
		return fmt.Errorf("shared files are not deleted while the repository has format version %d; run `serafin backup run` of this release first", found.Version)
	}
	objectKey := rootDeletionsPrefix + rand.Text()
	if err := r.putJSON(ctx, objectKey, rootDeletion{time.Now().Add(checkpointPinLifetime), ids.JoinFileKeys(roots)}); err != nil {
		return err
	}
	var hasFailedWrite atomic.Bool
	if err := deleteObjects(objectstore.TrackFailedWrites(ctx, &hasFailedWrite)); err != nil || hasFailedWrite.Load() {
		return err
	}
	return r.eraseObjects(ctx, objectKey)
}

// DeleteExpiredRootDeletions also deletes the damaged records.
func (r *Repository) DeleteExpiredRootDeletions(ctx context.Context) error {
	return r.visitRootDeletions(ctx, func(objectKey string, deletion rootDeletion) error {
		if time.Now().Before(deletion.ExpiryTime) {
			return nil
		}
		return r.eraseObjects(ctx, objectKey)
	})
}

// visitRootDeletions passes the zero value for a damaged record.
func (r *Repository) visitRootDeletions(ctx context.Context, visit func(objectKey string, deletion rootDeletion) error) error {
	for objectKey, err := range r.listValidKeys(ctx, rootDeletionsPrefix) {
		var deletion rootDeletion
		if err == nil {
			err = r.readJSON(ctx, objectKey, &deletion)
		}
		if errors.Is(err, ErrDamaged) {
			deletion, err = rootDeletion{}, nil
		}
		if err == nil {
			err = visit(objectKey, deletion)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// MayLoseRoot reports whether a request of a prune may delete root although the caller holds the shared lock l.
// A bypassed prune may only be paused, and can then delete any root that no bundle needed at its start.
func (l *Lock) MayLoseRoot(ctx context.Context, root ids.FileKey) (bool, error) {
	if l.bypassedKey != "" {
		return true, nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.deletedRoots == nil {
		roots := map[ids.FileKey]bool{}
		if err := l.repository.visitRootDeletions(ctx, func(_ string, deletion rootDeletion) error {
			for _, key := range ids.SplitFileKeySet(deletion.Roots) {
				roots[key] = roots[key] || time.Now().Before(deletion.ExpiryTime)
			}
			return nil
		}); err != nil {
			return true, err
		}
		l.deletedRoots = roots
	}
	return l.deletedRoots[root], nil
}
