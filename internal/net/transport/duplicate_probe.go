package transport

import (
	"context"
	"time"
)

// duplicateProbeTimeout bounds the delay of a start if the process's own address drops packets.
const duplicateProbeTimeout = 500 * time.Millisecond

// IsAlreadyRunning reports whether a process with a certificate for options.Self completes a handshake at the address of options.Self.
// The caller must not be listening yet. It sends no frame, and a connection on ChannelRequest is no event at that process.
func IsAlreadyRunning(ctx context.Context, options Options) bool {
	ctx, cancel := context.WithTimeout(ctx, duplicateProbeTimeout)
	defer cancel()
	s, err := options.dialSession(ctx, route{options.Self, ChannelRequest}, duplicateProbeTimeout)
	if err == nil {
		_ = s.tcp.Close()
	}
	return err == nil
}
