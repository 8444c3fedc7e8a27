package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// pipePollInterval applies because the kernel does not signal that a pipe has become empty.
const pipePollInterval = 5 * time.Millisecond

// outputFile is the part of *os.File that waitForDelivery needs.
type outputFile interface {
	Stat() (fs.FileInfo, error)
	Sync() error
	Fd() uintptr
}

// waitForDelivery returns once the bytes written to output are durable in its file, or have been read from its pipe or socket.
func waitForDelivery(ctx context.Context, output io.Writer) error {
	file, isFile := output.(outputFile)
	if !isFile {
		return nil
	}
	switch info, err := file.Stat(); {
	case err != nil:
		return err
	case info.Mode().IsRegular():
		return file.Sync()
	case info.Mode().Type() == fs.ModeNamedPipe:
		return waitForEmptyPipe(ctx, int(file.Fd()))
	case info.Mode().Type() == fs.ModeSocket:
		return waitForEmptySocket(ctx, int(file.Fd()))
	}
	return nil
}

// endsInsideLine reports whether output is a readable regular file whose last line is partial, as after a failed write.
func endsInsideLine(output io.Writer) bool {
	file, isFile := output.(outputFile)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return false
	}
	// A shell opens the file for writing only.
	reader, err := os.Open(fmt.Sprintf("/proc/self/fd/%d", file.Fd()))
	if err != nil {
		return false
	}
	defer reader.Close()
	var lastByte [1]byte
	_, err = reader.ReadAt(lastByte[:], info.Size()-1)
	return err == nil && lastByte[0] != '\n'
}

func waitForEmptyPipe(ctx context.Context, descriptor int) error {
	events := []unix.PollFd{{Fd: int32(descriptor)}}
	for {
		// The size is read after the other two conditions, so that a reader that took every byte before them counts.
		ctxErr := ctx.Err()
		switch unreadSize, err := unix.IoctlGetUint32(descriptor, unix.TIOCINQ); {
		case err != nil || unreadSize == 0:
			return err
		case events[0].Revents&unix.POLLERR != 0:
			return unix.EPIPE
		case ctxErr != nil:
			return ctxErr
		}
		if _, err := unix.Poll(events, int(pipePollInterval.Milliseconds())); err != nil && !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// waitForEmptySocket waits until the peer of a UNIX socket has read all bytes, or that of a TCP socket has acknowledged them.
func waitForEmptySocket(ctx context.Context, descriptor int) error {
	events := []unix.PollFd{{Fd: int32(descriptor)}}
	for {
		ctxErr, wasClosed := ctx.Err(), events[0].Revents&unix.POLLHUP != 0
		unreadSize, err := unix.IoctlGetUint32(descriptor, unix.SIOCOUTQ)
		if err != nil {
			return err
		}
		// A peer that closes with unread bytes also empties the queue. It sets POLLERR first, so Poll must follow the size.
		switch _, err := unix.Poll(events, 0); {
		case errors.Is(err, unix.EINTR):
		case err != nil:
			return err
		case events[0].Revents&unix.POLLERR != 0 || wasClosed && unreadSize > 0:
			return unix.EPIPE
		case unreadSize == 0:
			return nil
		case ctxErr != nil:
			return ctxErr
		}
		time.Sleep(pipePollInterval)
	}
}
