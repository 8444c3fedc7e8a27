package httpserver

import (
	"net"
	"time"

	"serafin.example/store/internal/net/tcpsocket"
)

// maxTimeoutFactor bounds the extensions of one read, because duplicate segments also count as arrivals.
const maxTimeoutFactor = 16

// getBodyTimeout returns the timeout of one read of the body. A proxy hides the arrivals, so its requests get all extensions at once.
func getBodyTimeout(options *Options, exchange Exchange) time.Duration {
	if exchange.CountHeaders("X-Forwarded-For") > 0 || exchange.CountHeaders("Forwarded") > 0 {
		return maxTimeoutFactor * options.BodyTimeout
	}
	return options.BodyTimeout
}

// arrivalObserver detects data that has arrived but cannot be read yet: the segments after a lost one, or part of a TLS record.
type arrivalObserver struct {
	// accepted is the TCP connection below TLS.
	accepted net.Conn
	// With isShared only out-of-order segments count, because others may belong to any HTTP/2 stream.
	isShared     bool
	segmentCount uint32
}

// computeExtension returns how much longer a read may wait that began at startTime and has reached its timeout. It may be negative.
func (o *arrivalObserver) computeExtension(startTime time.Time, timeout time.Duration) time.Duration {
	info, previousCount := tcpsocket.ReadTCPInfo(o.accepted), o.segmentCount
	if info == nil {
		return 0
	}
	if o.segmentCount = info.Data_segs_in; o.isShared {
		o.segmentCount = info.Rcv_ooopack
	}
	if o.segmentCount == previousCount {
		return 0
	}
	// Every segment has an acknowledgment, whereas Last_data_recv omits those out of order.
	return min(timeout-time.Duration(info.Last_ack_recv)*time.Millisecond, maxTimeoutFactor*timeout-time.Since(startTime))
}
