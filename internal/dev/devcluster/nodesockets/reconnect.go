package nodesockets

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// stepTimeout bounds each wait for the kernel or the proxy while two processes are suspended.
	stepTimeout      = 2 * time.Second
	stepPollInterval = 20 * time.Microsecond
	readSize         = 64 << 10
	maxTTL           = 255
)

// socketPair holds the non-blocking sockets at both ends of a connection. Their processes must be suspended.
type socketPair [2]int

// repeatUntilDone calls step until it reports completion, or an error other than EAGAIN.
func repeatUntilDone(step func() (isDone bool, err error)) error {
	// time.Sleep would round the interval up to a millisecond.
	interval := unix.NsecToTimespec(int64(stepPollInterval))
	for deadline := time.Now().Add(stepTimeout); time.Now().Before(deadline); _ = unix.Nanosleep(&interval, nil) {
		if isDone, err := step(); !errors.Is(err, unix.EAGAIN) && (isDone || err != nil) {
			return err
		}
	}
	return fmt.Errorf("timeout after %s", stepTimeout)
}

func (p socketPair) isEstablished() bool {
	return getTCPInfo(p[0]).State == unix.BPF_TCP_ESTABLISHED && getTCPInfo(p[1]).State == unix.BPF_TCP_ESTABLISHED
}

// sendPrefix returns the suffix of data that the socket has not accepted.
func sendPrefix(socket int, data []byte) ([]byte, error) {
	if len(data) == 0 {
		return nil, nil
	}
	count, err := unix.SendmsgN(socket, data, nil, nil, unix.MSG_NOSIGNAL)
	if errors.Is(err, unix.EAGAIN) {
		return data, nil
	}
	return data[count:], err
}

// drainBytes removes and returns what each end has sent and the other has not read. A random marker follows those
// bytes through all buffers, the proxy's included.
func (p socketPair) drainBytes() (undelivered [2][]byte, err error) {
	marker := []byte(rand.Text())
	for index, sender := range p {
		var received []byte
		unsent := marker
		err := repeatUntilDone(func() (isDone bool, err error) {
			for unsent, err = sendPrefix(sender, unsent); err == nil && !bytes.HasSuffix(received, marker); {
				received = slices.Grow(received, readSize)
				var count int
				if count, err = unix.Read(p[1-index], received[len(received):cap(received)]); count == 0 {
					return false, errSocketGone
				}
				received = received[:len(received)+max(count, 0)]
			}
			return true, err
		})
		if err != nil {
			return undelivered, fmt.Errorf("drain a connection: %w", err)
		}
		undelivered[index] = bytes.TrimSuffix(received, marker)
	}
	return undelivered, nil
}

// disconnectSockets resets the connection. The sockets keep their descriptors and epoll registrations, and can connect again.
func (p socketPair) disconnectSockets() (err error) {
	for _, socket := range p {
		address := unix.RawSockaddr{Family: unix.AF_UNSPEC}
		if _, _, errno := unix.Syscall(unix.SYS_CONNECT, uintptr(socket), uintptr(unsafe.Pointer(&address)), unsafe.Sizeof(address)); errno != 0 {
			err = fmt.Errorf("disconnect a socket: %w", errno)
		}
	}
	return err
}

func bindFreePort(socket int) error {
	return unix.Bind(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}})
}

// startConnect connects socket to the local address of target, and clears the error that disconnectSockets left.
func startConnect(socket, target int) error {
	_, _ = unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_ERROR)
	address, err := unix.Getsockname(target)
	if err == nil {
		err = unix.Connect(socket, address)
	}
	if errors.Is(err, unix.EINPROGRESS) {
		return nil
	}
	return err
}

// connectToNewSocket connects a disconnected socket, and returns the other end.
func connectToNewSocket(socket int) (accepted int, err error) {
	const flags = unix.SOCK_NONBLOCK | unix.SOCK_CLOEXEC
	listener, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|flags, 0)
	if err != nil {
		return 0, err
	}
	defer closeSockets(listener)
	if err := bindFreePort(listener); err != nil {
		return 0, err
	}
	if err := errors.Join(unix.Listen(listener, 1), startConnect(socket, listener)); err != nil {
		return 0, err
	}
	err = repeatUntilDone(func() (isDone bool, err error) {
		accepted, _, err = unix.Accept4(listener, flags)
		return true, err
	})
	return accepted, err
}

// connectDirectly joins two disconnected sockets by a TCP simultaneous open, and sends undelivered again.
func (p socketPair) connectDirectly(undelivered [2][]byte) error {
	err := repeatUntilDone(func() (bool, error) {
		if getTCPInfo(p[0]).State != unix.BPF_TCP_CLOSE && getTCPInfo(p[1]).State != unix.BPF_TCP_CLOSE {
			return p.isEstablished(), nil
		}
		// The first SYN finds no listener. IP_MINTTL drops the reset that answers it. If the reset is late, the attempt is repeated.
		return false, errors.Join(p.disconnectSockets(), bindFreePort(p[1]),
			unix.SetsockoptInt(p[0], unix.IPPROTO_IP, unix.IP_MINTTL, maxTTL), startConnect(p[0], p[1]),
			unix.SetsockoptInt(p[0], unix.IPPROTO_IP, unix.IP_MINTTL, 0), startConnect(p[1], p[0]))
	})
	for index := 0; index < len(p) && err == nil; index++ {
		err = repeatUntilDone(func() (isDone bool, err error) {
			undelivered[index], err = sendPrefix(p[index], undelivered[index])
			return len(undelivered[index]) == 0, err
		})
	}
	return err
}
