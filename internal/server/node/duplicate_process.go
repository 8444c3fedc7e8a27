package node

import (
	"context"
	"fmt"

	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/net/transport"
)

// checkNoDuplicateProcess must precede the start of the transport. Once the observers have heard a second copy of this node,
// the first one stops, as after a restore with its memory.
func (n *node) checkNoDuplicateProcess(ctx context.Context) error {
	// The topology of a copy may override the address that the site map has for the original.
	cached, probedAddress := &config.Cluster{Nodes: sitemap.ReadCachedMembers(n.records)}, ""
	for _, findNode := range []config.NodeFinder{n.members.FindNode, cached.FindNode} {
		options := n.process.NewDialOptions(n.environment.Network, findNode)
		address := options.GetAddress(options.Self)
		if address != "" && address != probedAddress && transport.IsAlreadyRunning(ctx, options) {
			return fmt.Errorf("node %s is already running at %s; stop that process before starting another copy of the node", options.Self, address)
		}
		probedAddress = address
	}
	return nil
}
