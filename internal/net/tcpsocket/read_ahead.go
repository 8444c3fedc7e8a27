package tcpsocket

import (
	"net"
	"sync"
)

const readAheadSize = 128 << 10

// readAheadBuffers is used only while bytes are unread, so a connection that waits has no buffer.
var readAheadBuffers = sync.Pool{New: func() any { return new([readAheadSize]byte) }}

// readAhead holds the bytes of the last system call that Read has not returned yet.
type readAhead struct {
	buffer *[readAheadSize]byte
	unread []byte
}

// EnableReadAhead saves crypto/tls a system call for each record of 16 KiB. It must not overlap a Read, and
// affects only a result of Wrap.
func EnableReadAhead(wrapped net.Conn) {
	if c, isWrapped := wrapped.(*connection); isWrapped {
		c.reader.initialize(c.ahead.receiveBytes)
	}
}

func (r *readAhead) receiveBytes(descriptor int, target []byte) (int, error) {
	r.buffer = readAheadBuffers.Get().(*[readAheadSize]byte)
	count, err := Receive(descriptor, r.buffer[:])
	r.unread = r.buffer[:count]
	return r.copyUnread(target), err
}

func (r *readAhead) copyUnread(target []byte) int {
	count := copy(target, r.unread)
	if r.unread = r.unread[count:]; len(r.unread) == 0 {
		readAheadBuffers.Put(r.buffer)
		*r = readAhead{}
	}
	return count
}
