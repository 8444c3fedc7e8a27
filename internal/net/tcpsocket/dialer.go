package tcpsocket

import (
	"context"
	"net"
	"sync/atomic"
	"time"
)

// This file opens TCP connections without waiting for the retransmission of a lost SYN.

// dialInterval separates parallel attempts. The kernel repeats a lost SYN only after a second, for which
// a route would stay unusable after the end of a partition.
const dialInterval = 200 * time.Millisecond

// maxAttemptCount bounds the sockets of a dial without a deadline.
const maxAttemptCount = 10

// DialContext is net.Dialer.DialContext with further attempts while none is answered. It waits only for the first
// lookup of a host.
func DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	hostAddresses, err := hosts.resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	var attemptCount atomic.Int32
	return dialRepeatedly(ctx, func(ctx context.Context) (tcp net.Conn, err error) {
		firstIndex := int(attemptCount.Add(1) - 1)
		for offset := 0; offset < len(hostAddresses) && tcp == nil; offset++ {
			tcp, err = new(net.Dialer).DialContext(ctx, network, net.JoinHostPort(hostAddresses[(firstIndex+offset)%len(hostAddresses)], port))
		}
		return tcp, err
	})
}

// dialRepeatedly returns the first outcome of attempts that start every dialInterval. dial must end with its context.
func dialRepeatedly(ctx context.Context, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		tcp net.Conn
		err error
	}
	outcomes := make(chan outcome)
	for attemptCount := 1; ; attemptCount++ {
		var nextAttempt <-chan time.Time
		if attemptCount < maxAttemptCount {
			nextAttempt = time.After(dialInterval)
		}
		go func() {
			tcp, err := dial(ctx)
			select {
			case outcomes <- outcome{tcp, err}:
			case <-ctx.Done():
				if err == nil {
					_ = tcp.Close()
				}
			}
		}()
		select {
		case first := <-outcomes:
			return first.tcp, first.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-nextAttempt:
		}
	}
}
