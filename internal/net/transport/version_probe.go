package transport

import (
	"context"
	"crypto/tls"
	"sync"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
)

// A probe reads the cluster version of running processes. It sends no frame, so it cannot raise that version.

// VersionHandler receives the results of a probe, also concurrently.
type VersionHandler func(ids.NodeID, clusterversion.Version)

// ProbeVersionsByDialing returns once each of nodes has answered or failed.
func ProbeVersionsByDialing(ctx context.Context, options Options, nodes []ids.NodeID, handleVersion VersionHandler) {
	var probes sync.WaitGroup
	defer probes.Wait()
	for _, node := range nodes {
		probes.Go(func() {
			// The start or end of a connection on ChannelControl or ChannelRaft would be an event at node.
			if s, err := options.dialSession(ctx, route{node, ChannelRequest}, handshakeTimeout); err == nil {
				readPeerVersion(ctx, s.secure, handleVersion)
			}
		})
	}
}

// ProbeVersionsByListening is for the witness, which dials no process. It closes options.Listener and returns when ctx ends.
func ProbeVersionsByListening(ctx context.Context, options Options, handleVersion VersionHandler) {
	context.AfterFunc(ctx, func() { _ = options.Listener.Close() })
	var probes sync.WaitGroup
	defer probes.Wait()
	config := options.newTLSConfig()
	config.NextProtos = protocolNames
	for {
		tcp, err := options.Listener.Accept()
		if err != nil {
			return
		}
		probes.Go(func() { readPeerVersion(ctx, tls.Server(tcp, config), handleVersion) })
	}
}

func readPeerVersion(ctx context.Context, secure *tls.Conn, handleVersion VersionHandler) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = secure.NetConn().Close() })
	first, err := (&frameReader{source: secure, channel: ChannelRequest}).readFrame()
	version := clusterversion.Initial // That version is not announced, so the first frame is a keep-alive or a request.
	if err == nil && first.kind == frameVersion {
		version, err = decodeVersion(first.payload)
	}
	if err != nil {
		return
	}
	if peer, err := identifyPeer(secure.ConnectionState()); err == nil {
		handleVersion(peer, version)
	}
}
