package nodesockets

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"serafin.example/store/internal/base/ids"
)

// Process is one run of a node, and a child of the calling process.
type Process struct {
	ID     ids.NodeID
	Handle *os.Process
	// APIAddress is zero for the witness.
	APIAddress netip.AddrPort
	// Suspend returns once no thread of the process runs. Resume must follow, also after an error.
	Suspend func() error
	Resume  func()
}

// inode identifies a socket, whose descriptor a process may change.
type inode uint64

// socketEntry describes a listening or connected IPv4 socket by the addresses that it had when it was first seen.
type socketEntry struct {
	descriptor int
	// remote is zero for a listener.
	local, remote netip.AddrPort
}

// socketTable lists the sockets of a process.
type socketTable struct {
	Process
	entries map[inode]socketEntry
}

// errSocketGone means that a socket was closed, moved to another descriptor, or is not connected.
var errSocketGone = errors.New("the socket is not open")

// refreshEntries reports whether the process has a new socket that is not a client's.
func (t *socketTable) refreshEntries() (hasNewPeerSocket bool, err error) {
	directory := fmt.Sprintf("/proc/%d/fd/", t.Handle.Pid)
	files, _ := os.ReadDir(directory) // A process that is exiting has no sockets.
	entries := make(map[inode]socketEntry, len(t.entries))
	for _, file := range files {
		target, _ := os.Readlink(directory + file.Name()) // The descriptor may have been closed.
		number, inodeErr := strconv.ParseUint(strings.TrimSuffix(strings.TrimPrefix(target, "socket:["), "]"), 10, 64)
		descriptor, descriptorErr := strconv.Atoi(file.Name())
		if inodeErr != nil || descriptorErr != nil {
			continue
		}
		entry, isKnown := t.entries[inode(number)]
		if !isKnown {
			if entry, err = t.readAddresses(descriptor, inode(number)); errors.Is(err, errSocketGone) {
				continue
			} else if err != nil {
				return false, err
			}
			hasNewPeerSocket = hasNewPeerSocket || entry.local != t.APIAddress
		}
		entry.descriptor = descriptor
		entries[inode(number)] = entry
	}
	t.entries = entries
	return hasNewPeerSocket, nil
}

func (t *socketTable) readAddresses(descriptor int, id inode) (socketEntry, error) {
	socket, err := t.copyDescriptor(descriptor, id)
	if err != nil {
		return socketEntry{}, err
	}
	defer closeSockets(socket)
	entry := socketEntry{local: convertAddress(unix.Getsockname(socket)), remote: convertAddress(unix.Getpeername(socket))}
	if !entry.local.IsValid() || !entry.remote.IsValid() && getTCPInfo(socket).State != unix.BPF_TCP_LISTEN {
		return entry, errSocketGone
	}
	return entry, nil
}

// openSocket returns a descriptor of the calling process for a listed socket.
func (t *socketTable) openSocket(id inode) (int, error) {
	entry, isListed := t.entries[id]
	if !isListed {
		return 0, errSocketGone
	}
	return t.copyDescriptor(entry.descriptor, id)
}

func (t *socketTable) copyDescriptor(descriptor int, expected inode) (socket int, err error) {
	handleErr := t.Handle.WithHandle(func(handle uintptr) { socket, err = unix.PidfdGetfd(int(handle), descriptor, 0) })
	switch err = errors.Join(handleErr, err); {
	case err == nil:
	case errors.Is(err, unix.EBADF) || errors.Is(err, unix.ESRCH) || errors.Is(err, os.ErrProcessDone):
		return 0, errSocketGone
	default:
		return 0, fmt.Errorf("open a socket of %s with pidfd_getfd, which needs Linux 5.6 and permission to trace a child process: %w", t.ID, err)
	}
	var status unix.Stat_t
	if unix.Fstat(socket, &status) != nil || inode(status.Ino) != expected {
		closeSockets(socket)
		return 0, errSocketGone
	}
	return socket, nil
}

// convertAddress returns zero after an error, and for other families than IPv4.
func convertAddress(address unix.Sockaddr, _ error) netip.AddrPort {
	if ipv4, isIPv4 := address.(*unix.SockaddrInet4); isIPv4 {
		return netip.AddrPortFrom(netip.AddrFrom4(ipv4.Addr), uint16(ipv4.Port))
	}
	return netip.AddrPort{}
}

// getTCPInfo returns zeros for a socket of another protocol.
func getTCPInfo(socket int) *unix.TCPInfo {
	info, err := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return &unix.TCPInfo{}
	}
	return info
}

func closeSockets(sockets ...int) {
	for _, socket := range sockets {
		_ = unix.Close(socket)
	}
}
