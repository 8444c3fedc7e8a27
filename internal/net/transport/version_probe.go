package transport

import (
	"context"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
)

// ProbeClusterVersion returns the cluster version of the running process node. It sends no frame, so it cannot raise that
// version. It uses neither options.Listener nor options.ClusterVersion.
func ProbeClusterVersion(ctx context.Context, options Options, node ids.NodeID) (clusterversion.Version, error) {
	// The start or end of a connection on ChannelControl or ChannelRaft would be an event at node.
	s, err := options.dialSession(ctx, route{node, ChannelRequest})
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = s.tcp.Close() })
	first, err := (&frameReader{source: s.secure, channel: ChannelRequest}).readFrame()
	if err != nil {
		return 0, err
	}
	if first.kind != frameVersion {
		return clusterversion.Initial, nil // That version is not announced, so the first frame is a keep-alive.
	}
	return decodeVersion(first.payload)
}
