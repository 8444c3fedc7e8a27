package provision

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"serafin.example/store/internal/base/clock"
)

// lockPollInterval applies because a context cannot end a blocking flock.
const lockPollInterval = 20 * time.Millisecond

// LockOperatorDirectory waits until no other command changes directory. A command that changes it must hold the lock
// from before OpenOperator, or it would overwrite what another has written since.
func LockOperatorDirectory(ctx context.Context, directory string) (io.Closer, error) {
	handle, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	for err == nil {
		if err = unix.Flock(int(handle.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
			return handle, nil
		}
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = clock.Sleep(ctx, lockPollInterval)
		}
	}
	return nil, errors.Join(fmt.Errorf("lock operator directory %s: %w", directory, err), handle.Close())
}
