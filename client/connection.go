package client

import (
	"crypto/tls"
	"net"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// minBusySegmentCount exceeds the segments that probes alone cause between two checks of a watchdog.
const minBusySegmentCount = 8

// connectionObserver follows the connection of one attempt.
type connectionObserver struct {
	isRequested atomic.Bool
	connection  atomic.Pointer[net.Conn]
	// isReplayed means that the transport has taken a second connection, to send the request again after the first failed.
	isReplayed atomic.Bool
	// segmentCount is that of the last readProgress.
	segmentCount uint32
}

// tcpSample is the kernel's view of a connection.
type tcpSample struct {
	// segmentCount counts the data segments that either end has received.
	segmentCount uint32
	// idleDuration is the time since the last packet from the other end.
	idleDuration, roundTripTime time.Duration
	// isShared is true for HTTP/2, whose segments may belong to other requests.
	isShared bool
}

func (o *connectionObserver) newTrace() *httptrace.ClientTrace {
	return &httptrace.ClientTrace{
		GetConn: func(string) { o.isRequested.Store(true) },
		GotConn: func(info httptrace.GotConnInfo) { o.isReplayed.Store(o.connection.Swap(&info.Conn) != nil) },
	}
}

// resetConnection precedes a request if the attempt has had no effect so far.
func (o *connectionObserver) resetConnection() {
	o.connection.Store(nil)
	o.isReplayed.Store(false)
}

// mayHaveSentRequest is false only if the transport has asked for a connection and got none.
func (o *connectionObserver) mayHaveSentRequest() bool {
	return !o.isRequested.Load() || o.connection.Load() != nil
}

// readProgress reports whether data has arrived at either end since its last call, on a shared connection more than that of probes.
// It is not safe for concurrent use.
func (o *connectionObserver) readProgress() (sample tcpSample, hasMoved bool) {
	stored := o.connection.Load()
	if stored == nil {
		return tcpSample{}, false
	}
	connection, isShared := *stored, false
	if secured, ok := connection.(*tls.Conn); ok {
		connection, isShared = secured.NetConn(), secured.ConnectionState().NegotiatedProtocol == "h2"
	}
	if tcp, ok := connection.(*net.TCPConn); ok {
		sample = readTCPSample(tcp)
	}
	hasMoved = sample.segmentCount > o.segmentCount && (!isShared || sample.segmentCount-o.segmentCount >= minBusySegmentCount)
	sample.isShared, o.segmentCount = isShared, sample.segmentCount
	return sample, hasMoved
}
