//go:build !linux

package client

import "net"

// readTCPSample needs TCP_INFO. Without it, a slow upload relies on the growth of call.getStallLimits.
func readTCPSample(*net.TCPConn) tcpSample { return tcpSample{} }
