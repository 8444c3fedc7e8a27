package node

import "slices"

// maxPreconnectedNodeCount is the cluster size up to which a node connects to all others before it needs to.
const maxPreconnectedNodeCount = 20

// connectToLiveNodes saves the first action on each pair of nodes two round trips. A large cluster
// would hold thousands of unused connections.
func (n *node) connectToLiveNodes() {
	nodes := slices.Concat(n.members.GetNodeIDs(n.process.Self.GetSite()), n.getPeerNodes())
	if len(nodes) > maxPreconnectedNodeCount {
		return
	}
	for _, other := range nodes {
		if n.liveness.IsUp(other) {
			n.transport.Connect(other)
		}
	}
}
