package node

import (
	"context"
	"fmt"

	"serafin.example/store/internal/net/transport"
)

// checkNoDuplicateProcess must precede the start of the transport. Once the observers have heard a second copy of this node,
// the first one stops, as after a restore with its memory.
func (n *node) checkNoDuplicateProcess(ctx context.Context) error {
	options := n.process.NewDialOptions(n.environment.Network, n.members.FindNode)
	if transport.IsAlreadyRunning(ctx, options) {
		return fmt.Errorf("node %s is already running at %s; stop that process before starting another copy of the node", options.Self, options.GetAddress(options.Self))
	}
	return nil
}
