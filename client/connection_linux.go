package client

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// readTCPSample returns the zero value for a closed connection.
func readTCPSample(connection *net.TCPConn) (sample tcpSample) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return sample
	}
	_ = raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			sample = tcpSample{
				segmentCount:  info.Delivered + info.Data_segs_in,
				idleDuration:  time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond,
				roundTripTime: time.Duration(info.Rtt) * time.Microsecond,
			}
		}
	})
	return sample
}
