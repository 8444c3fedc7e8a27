package repository

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
)

// A process writes its lock and then lists the others, so of two concurrent processes at least one sees the other.
const (
	locksPrefix         = "locks/"
	sharedLockPrefix    = locksPrefix + "shared-"
	exclusiveLockPrefix = locksPrefix + "exclusive-"
	// LockPollInterval is the period at which a waiting process lists the locks.
	LockPollInterval = 250 * time.Millisecond
	// lockRequestTimeout bounds the write and the deletion of a lock, unless the retry timeout is longer and the command is not interrupted.
	lockRequestTimeout     = 30 * time.Second
	maxReleaseAttemptCount = 3
)

// Lock is an object that no timeout removes, because its holder may only be paused.
type Lock struct {
	repository *Repository
	objectKey  string
	// bypassedKey names the exclusive lock beside which LockSharedOrBypass has taken this one.
	bypassedKey string

	mutex syncutil.ChannelMutex
	// deletedRoots is nil until MayLoseRoot has read it. No prune adds to it during a shared lock.
	deletedRoots map[ids.FileKey]bool
}

// detachContext returns a context for requests that outlasts the end of ctx by up to lockRequestTimeout.
func (r *Repository) detachContext(ctx context.Context) (context.Context, context.CancelFunc) {
	detached, cancel := context.WithTimeout(context.WithoutCancel(ctx), max(lockRequestTimeout, r.retryTimeout))
	stopWaiting := context.AfterFunc(ctx, func() {
		_ = clock.Sleep(detached, lockRequestTimeout) // It fails only if detached has ended.
		cancel()
	})
	return detached, func() {
		stopWaiting()
		cancel()
	}
}

// Release also works after ctx has ended. If the store fails, the process deletes the lock before it takes its next one.
func (l *Lock) Release(ctx context.Context) (err error) {
	ctx, cancel := l.repository.detachContext(ctx)
	defer cancel()
	l.repository.endedLockKeys.Store(l.objectKey, true)
	for attemptCount := 1; ; attemptCount++ {
		if err = l.repository.deleteEndedLocks(ctx); err == nil || attemptCount == maxReleaseAttemptCount || clock.Sleep(ctx, LockPollInterval) != nil {
			return err
		}
	}
}

func (r *Repository) deleteEndedLocks(ctx context.Context) error {
	for objectKey := range r.endedLockKeys.Range {
		if err := r.eraseObjects(ctx, objectKey.(string)); err != nil {
			return err
		}
		r.endedLockKeys.Delete(objectKey)
	}
	return nil
}

func (l *Lock) isOnlyLock(ctx context.Context, prefix string) (bool, error) {
	for objectKey, err := range l.repository.listValidKeys(ctx, prefix) {
		if objectKey != l.objectKey {
			return false, err
		}
	}
	return true, nil
}

func (r *Repository) putLock(ctx context.Context, prefix string) (*Lock, error) {
	if err := r.deleteEndedLocks(ctx); err != nil {
		return nil, err
	}
	lock := &Lock{repository: r, objectKey: prefix + rand.Text()}
	hostName, _ := os.Hostname() // The name is only a hint for the operator.
	holder := fmt.Sprintf("process %d on host %q since %s", os.Getpid(), hostName, time.Now().UTC().Format(time.RFC3339))
	// A canceled upload could complete after the release.
	writeCtx, cancel := r.detachContext(ctx)
	defer cancel()
	if err := r.putBytes(writeCtx, lock.objectKey, []byte(holder)); err != nil {
		return nil, cmp.Or(err, lock.Release(ctx))
	}
	return lock, nil
}

// describeLock omits the holder if the object is unreadable.
func (r *Repository) describeLock(ctx context.Context, objectKey string) string {
	description := fmt.Sprintf("%.100q", objectKey)
	_ = r.readBytes(ctx, objectKey, func(holder []byte) error {
		description += " of " + string(holder)
		return nil
	})
	return description
}

// waitUntilUnlocked returns once no lock starts with prefix.
func (r *Repository) waitUntilUnlocked(ctx context.Context, prefix string, deadline time.Time) error {
	for {
		other, err := r.findFirstKey(ctx, prefix, "")
		if other == "" || err != nil {
			return err
		}
		if !time.Now().Before(deadline) {
			return r.newLockedError(ctx, other)
		}
		if err := clock.Sleep(ctx, LockPollInterval); err != nil {
			return err
		}
	}
}

type lockedError struct{ objectKey, description string }

func (e *lockedError) Error() string {
	return fmt.Sprintf("the repository has the lock %s; if that process has ended, run `serafin backup unlock`", e.description)
}

func (r *Repository) newLockedError(ctx context.Context, objectKey string) error {
	return &lockedError{objectKey, r.describeLock(ctx, objectKey)}
}

// IsExclusiveLockRequested reports whether a process holds or awaits the exclusive lock.
func (r *Repository) IsExclusiveLockRequested(ctx context.Context) (bool, error) {
	other, err := r.findFirstKey(ctx, exclusiveLockPrefix, "")
	return other != "", err
}

// LockShared waits up to timeout for the end of an exclusive lock.
func (r *Repository) LockShared(ctx context.Context, timeout time.Duration) (*Lock, error) {
	for deadline := time.Now().Add(timeout); ; {
		lock, err := r.putLock(ctx, sharedLockPrefix)
		if err != nil {
			return nil, err
		}
		isRequested, err := r.IsExclusiveLockRequested(ctx)
		if !isRequested && err == nil {
			return lock, nil
		}
		if err := cmp.Or(err, lock.Release(ctx)); err != nil {
			return nil, err
		}
		if err := r.waitUntilUnlocked(ctx, exclusiveLockPrefix, deadline); err != nil {
			return nil, err
		}
	}
}

// LockSharedOrBypass is LockShared, except that it takes the lock beside an exclusive one that outlasts timeout. It waits only
// once for each of those, and then passes the error of LockShared to reportBypass.
func (r *Repository) LockSharedOrBypass(ctx context.Context, timeout time.Duration, reportBypass func(error)) (*Lock, error) {
	knownKey, _ := r.bypassedLockKey.Load().(string)
	if knownKey != "" {
		if exists, err := r.hasObject(ctx, knownKey); err != nil {
			return nil, err
		} else if exists {
			timeout = 0
		}
	}
	lock, err := r.LockShared(ctx, timeout)
	locked, isLocked := errors.AsType[*lockedError](err)
	if !isLocked {
		return lock, err
	}
	if r.bypassedLockKey.Store(locked.objectKey); locked.objectKey != knownKey {
		reportBypass(locked)
	}
	if lock, err = r.putLock(ctx, sharedLockPrefix); err == nil {
		lock.bypassedKey = locked.objectKey
	}
	return lock, err
}

// NeedsRenewal reports whether the holder of a shared lock must release it, because a prune waits or the bypassed one has ended.
func (l *Lock) NeedsRenewal(ctx context.Context) (bool, error) {
	exclusiveKey, err := l.repository.findFirstKey(ctx, exclusiveLockPrefix, "")
	return err == nil && exclusiveKey != l.bypassedKey, err
}

// LockExclusive waits up to timeout for the end of the shared locks. It fails at once beside another exclusive lock.
func (r *Repository) LockExclusive(ctx context.Context, timeout time.Duration) (*Lock, error) {
	lock, err := r.putLock(ctx, exclusiveLockPrefix)
	if err != nil {
		return nil, err
	}
	for other, listErr := range r.listKeys(ctx, exclusiveLockPrefix, "") {
		if err = cmp.Or(err, listErr); err == nil && other != lock.objectKey {
			err = r.newLockedError(ctx, other)
		}
	}
	if err == nil {
		err = r.waitUntilUnlocked(ctx, sharedLockPrefix, time.Now().Add(timeout))
	}
	if err != nil {
		return nil, errors.Join(err, lock.Release(ctx))
	}
	return lock, nil
}

// DeleteLocks returns a description of each lock that it has deleted.
func (r *Repository) DeleteLocks(ctx context.Context) (descriptions []string, _ error) {
	for objectKey, err := range r.listKeys(ctx, locksPrefix, "") {
		if err == nil && (strings.HasPrefix(objectKey, sharedLockPrefix) || strings.HasPrefix(objectKey, exclusiveLockPrefix)) {
			description := r.describeLock(ctx, objectKey)
			if err = r.eraseObjects(ctx, objectKey); err == nil {
				descriptions = append(descriptions, description)
			}
		}
		if err != nil {
			return descriptions, err
		}
	}
	return descriptions, nil
}
