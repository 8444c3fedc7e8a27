package tcpsocket

import (
	"net"
	"time"
)

const consumptionPollInterval = 200 * time.Microsecond

// WaitUntilConsumed reports whether, within timeout, the reader of an accepted socket has read all that has arrived so far and
// has called Read again. It returns true at once unless socket is open and the result of Wrap for a TCP connection.
func WaitUntilConsumed(socket net.Conn, timeout time.Duration) bool {
	c, isWrapped := socket.(*connection)
	info := ReadTCPInfo(socket)
	if !isWrapped || info == nil {
		return true
	}
	deadline := time.Now().Add(timeout)
	for delay := consumptionPollInterval; c.consumedLength.Load() < info.Bytes_received; delay *= 2 {
		if delay = min(delay, time.Until(deadline)); delay <= 0 {
			return false
		}
		time.Sleep(delay)
	}
	return true
}
