package config

import (
	"cmp"
	"fmt"
	"net"
	"strings"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
)

// getHost returns the host of address in a canonical spelling. It resolves no name.
func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	if ip := net.ParseIP(host); ip != nil {
		return ip.String()
	}
	return strings.ToLower(strings.TrimSuffix(host, "."))
}

// NewTopology returns the failure domains of the nodes of one site. A node's host is that of its peer address.
// A host that is listed in several racks is in the last of them by name.
//
// If all nodes have one loopback host, as in a local cluster, each stands for a machine.
func NewTopology(nodes []Node) placement.Topology {
	hostRacks := map[string]string{}
	for _, node := range nodes {
		host := getHost(node.PeerAddress)
		hostRacks[host] = max(hostRacks[host], node.Rack)
	}
	topology := make(placement.Topology, len(nodes))
	for _, node := range nodes {
		if host := getHost(node.PeerAddress); host == "" || len(hostRacks) == 1 && IsLoopbackHost(host) {
			topology[node.ID] = placement.Location{Rack: node.Rack}
		} else {
			topology[node.ID] = placement.Location{Rack: hostRacks[host], Host: host}
		}
	}
	return topology
}

// ValidateNewNodes is Validate, and also fails if the host of one of newNodes, which c lists, is in two racks or
// two sites, or runs the witness. The other nodes are exempt, so that a cluster with such a host can still replace it.
func (c *Cluster) ValidateNewNodes(newNodes ...Node) error {
	err := c.Validate()
	for _, node := range newNodes {
		if isSameRemoteHost(node.PeerAddress, c.Witness.Address) {
			err = cmp.Or(err, fmt.Errorf("host %s runs both node %s and the witness; the witness needs a machine at a third location", getHost(node.PeerAddress), node.ID))
		}
		for _, other := range c.Nodes {
			err = cmp.Or(err, validateSharedHost(other, node))
		}
	}
	return err
}

// isSameRemoteHost is false for a loopback host.
func isSameRemoteHost(address, otherAddress string) bool {
	host := getHost(address)
	return host == getHost(otherAddress) && !IsLoopbackHost(host)
}

// validateSharedHost compares only addresses that are dialed from one site, as validateAddresses does.
func validateSharedHost(first, second Node) error {
	for _, site := range []ids.Site{first.ID.GetSite(), second.ID.GetSite()} {
		switch address := first.getAddressFrom(site); {
		case !isSameRemoteHost(address, second.getAddressFrom(site)):
		case first.ID.GetSite() != second.ID.GetSite():
			return fmt.Errorf("host %s is at both sites, as node %s and node %s", getHost(address), first.ID, second.ID)
		case first.Rack != second.Rack && first.Rack != "" && second.Rack != "":
			return fmt.Errorf("host %s is in rack %q as node %s, and in rack %q as node %s", getHost(address), first.Rack, first.ID, second.Rack, second.ID)
		}
	}
	return nil
}
