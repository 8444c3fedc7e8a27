package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"time"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/versiontracker"
)

// methodGetSupportedVersion returns clusterversion.Current.
const methodGetSupportedVersion = MethodTransportGetSupportedVersion

// protocolNames lists the ALPN names of all channels, from the highest version to the lowest. So a
// handshake selects the highest cluster version that both programs support.
var protocolNames = func() (names []string) {
	for version := clusterversion.Current; version >= clusterversion.Initial; version-- {
		for _, channelName := range channelNames {
			names = append(names, fmt.Sprintf("serafin/%d/%s", version, channelName))
		}
	}
	return names
}()

// listProtocolNames returns the names that a dialer offers. The first never changes, so a gateway can route by it.
func listProtocolNames(channel Channel) (names []string) {
	for versionNames := range slices.Chunk(protocolNames, int(channelCount)) {
		names = append(names, versionNames[channel])
	}
	slices.Reverse(names)
	return names
}

// parseProtocolName takes an element of protocolNames. Any other name has version 0.
func parseProtocolName(name string) (clusterversion.Version, Channel) {
	index := slices.Index(protocolNames, name)
	if index < 0 {
		return 0, 0
	}
	return clusterversion.Current - clusterversion.Version(index/int(channelCount)), Channel(index % int(channelCount))
}

func encodeVersion(version clusterversion.Version) []byte {
	return binary.BigEndian.AppendUint32(nil, uint32(version))
}

func decodeVersion(payload []byte) (clusterversion.Version, error) {
	if len(payload) != 4 {
		return 0, fmt.Errorf("cluster version has %d bytes, expected 4", len(payload))
	}
	return clusterversion.Version(binary.BigEndian.Uint32(payload)), nil
}

// GetClusterVersion returns the tracker of this process.
func (t *Transport) GetClusterVersion() *versiontracker.Tracker { return t.options.ClusterVersion }

// QuerySupportedVersion implements versiontracker.QueryFunc.
func (t *Transport) QuerySupportedVersion(ctx context.Context, node ids.NodeID) (clusterversion.Version, error) {
	reply, err := t.Call(ctx, node, ChannelControl, methodGetSupportedVersion)
	if err != nil {
		return 0, err
	}
	return decodeVersion(reply)
}

func (t *Transport) startVersionExchange() {
	if t.options.ClusterVersion == nil {
		t.options.ClusterVersion = &versiontracker.Tracker{}
	}
	t.options.ClusterVersion.SetAnnouncer(t.announceVersion)
	t.Handle(methodGetSupportedVersion, ScopeCluster, func(request *Request) { request.Reply(encodeVersion(clusterversion.Current)) })
}

// announceVersion queues version on every connection, ahead of any message that depends on it. A program
// that does not support version reads no further: it stops, or does not know frameVersion and disconnects.
func (t *Transport) announceVersion(version clusterversion.Version) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.announcedVersion = version
	for _, open := range slices.AppendSeq(slices.Collect(maps.Values(t.outbound)), maps.Keys(t.inbound)) {
		open.enqueueVersion(version)
	}
}

func (c *connection) enqueueVersion(version clusterversion.Version) {
	c.enqueueReply(frameVersion, 0, [][]byte{encodeVersion(version)})
}

// runVersionedSession is runSession for a peer whose program supports the cluster version. It adopts each
// version that the peer announces before it handles the next frame.
func (t *Transport) runVersionedSession(s *session) error {
	common, channel := parseProtocolName(s.secure.ConnectionState().NegotiatedProtocol)
	peer := s.connection.peer
	t.mutex.RLock()
	required := t.announcedVersion
	t.mutex.RUnlock()
	if common < required {
		err := fmt.Errorf("the program of node %s supports cluster version %d, but the cluster version is %d", peer, common, required)
		if _, isLogged := t.outdatedNodes.Swap(peer, true); !isLogged {
			slog.Error("refusing a node with an outdated program", "error", err)
		}
		sendRefusal(s.secure, required)
		return err
	}
	t.outdatedNodes.Delete(peer)
	handleFrame, isRejected := s.handleFrame, false
	s.handleFrame = func(received frame) {
		switch {
		case isRejected:
		case received.kind != frameVersion:
			handleFrame(received)
		default:
			if err := t.adoptVersion(peer, received.payload); err != nil {
				isRejected = true
				s.connection.fail(err)
			}
		}
	}
	s.batchCount = &t.traffic.batchCounts[channel]
	return t.runObservedSession(channel, s)
}

// sendRefusal announces required and closes the connection. It reads until the peer closes, because a
// close with unread data could discard the announcement.
func sendRefusal(secure *tls.Conn, required clusterversion.Version) {
	payload := encodeVersion(required)
	_ = secure.SetDeadline(time.Now().Add(handshakeTimeout))
	_, _ = secure.Write(append(appendFrameHeader(nil, frameVersion, 0, 0, len(payload)), payload...))
	_, _ = io.Copy(io.Discard, secure)
	_ = secure.Close()
}

func (t *Transport) adoptVersion(from ids.NodeID, payload []byte) error {
	version, err := decodeVersion(payload)
	if err != nil || t.isRemoved(from) {
		return err
	}
	return t.options.ClusterVersion.RaiseVersion(version)
}

// IsOutdated reports whether the last connection with node was refused, because its program does not support the cluster version.
func (t *Transport) IsOutdated(node ids.NodeID) bool {
	_, isOutdated := t.outdatedNodes.Load(node)
	return isOutdated
}
