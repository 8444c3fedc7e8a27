package nodesockets

import (
	"errors"
	"log/slog"
	"net/netip"

	"serafin.example/store/internal/dev/devcluster/linkproxy"
)

// maxResendSize fits in the buffers of a new connection. A connection with more undelivered bytes stays in the proxy.
const maxResendSize = 64 << 10

// processPair holds two processes of one site. The first is or was slow, and is suspended for longer.
type processPair [2]*socketTable

// peerConnection holds the sockets of a connection, in the order of its processPair.
type peerConnection [2]inode

// listDirectConnections matches the sockets of both processes by their addresses.
func (p processPair) listDirectConnections() (connections []peerConnection) {
	sockets := map[[2]netip.AddrPort]inode{}
	for id, entry := range p[0].entries {
		sockets[[2]netip.AddrPort{entry.local, entry.remote}] = id
	}
	for id, entry := range p[1].entries {
		if other, isFound := sockets[[2]netip.AddrPort{entry.remote, entry.local}]; isFound {
			connections = append(connections, peerConnection{other, id})
		}
	}
	return connections
}

// runSuspended calls run while the processes of tables are suspended, and their entries are exact.
func runSuspended(run func(), tables ...*socketTable) error {
	for _, table := range tables {
		defer table.Resume()
		if err := table.Suspend(); err != nil {
			return err
		}
		if _, err := table.refreshEntries(); err != nil {
			return err
		}
	}
	run()
	return nil
}

// moveConnection routes a connection through proxy, or directly if possible with prefersDirect. It reports whether
// the connection is in the proxy afterwards. Both processes must be suspended.
func (p processPair) moveConnection(connection peerConnection, proxy *linkproxy.Pool, prefersDirect bool) (isRelayed bool) {
	var sockets socketPair
	for index, table := range p {
		socket, err := table.openSocket(connection[index])
		if err != nil {
			return false
		}
		defer closeSockets(socket)
		sockets[index] = socket
	}
	if !sockets.isEstablished() {
		return false
	}
	for index, table := range p {
		delete(table.entries, connection[index]) // The addresses change.
	}
	undelivered, err := sockets.drainBytes()
	isRelayed = !prefersDirect || max(len(undelivered[0]), len(undelivered[1])) > maxResendSize
	switch {
	case err != nil:
	case isRelayed:
		err = p.connectToProxy(sockets, undelivered, proxy)
	default:
		if err = sockets.disconnectSockets(); err == nil {
			err = sockets.connectDirectly(undelivered)
		}
	}
	if err != nil {
		slog.Warn("cannot reroute a connection, so it is reset", "first", p[0].ID, "second", p[1].ID, "error", errors.Join(err, sockets.disconnectSockets()))
	}
	return isRelayed && err == nil
}

func (p processPair) connectToProxy(sockets socketPair, undelivered [2][]byte, proxy *linkproxy.Pool) error {
	if err := sockets.disconnectSockets(); err != nil {
		return err
	}
	first, err := connectToNewSocket(sockets[0])
	if err != nil {
		return err
	}
	second, err := connectToNewSocket(sockets[1])
	if err != nil {
		closeSockets(first)
		return err
	}
	proxy.AddRelay(
		linkproxy.RelayEnd{Process: p[0].ID, Descriptor: first, Undelivered: undelivered[0]},
		linkproxy.RelayEnd{Process: p[1].ID, Descriptor: second, Undelivered: undelivered[1]})
	return nil
}
