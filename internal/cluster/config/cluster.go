// Package config defines and loads the configuration directory of a node or the witness.
package config

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"serafin.example/store/internal/base/ids"
)

const (
	// FormatVersion is the version of the configuration directory's format.
	FormatVersion = 1
	// MinNodesPerSite is the number of replicas of each shard within a site.
	MinNodesPerSite = 3
	// MaxShardCount is the upper limit of Cluster.ShardCount.
	MaxShardCount = 4096
	// DefaultFileGracePeriod is the default of Cluster.FileGracePeriod.
	DefaultFileGracePeriod = 24 * time.Hour
	// DefaultGCInterval is the default of Cluster.GCInterval.
	DefaultGCInterval = time.Hour
	// DefaultAuditInterval is the default of Cluster.AuditInterval.
	DefaultAuditInterval = 24 * time.Hour
	// DefaultEraseWithin is the default of Cluster.EraseWithin.
	DefaultEraseWithin = 30 * 24 * time.Hour
	// DefaultReplaceAfter is the default of Cluster.ReplaceAfter. It is long enough for a machine to reboot.
	DefaultReplaceAfter = 5 * time.Minute
)

// Node describes a storage node. Addresses have the form host:port.
type Node struct {
	ID   ids.NodeID `json:"name"`
	Rack string     `json:"rack,omitempty"`
	// APIAddress is dialed by clients.
	APIAddress string `json:"api_address"`
	// PeerAddress is dialed by the nodes of the same site.
	PeerAddress string `json:"peer_address"`
	// RemoteAddress is dialed from the other site. The default is PeerAddress.
	RemoteAddress string `json:"remote_address,omitempty"`
}

// Witness describes the witness.
type Witness struct {
	Address string `json:"address"`
}

// Cluster is the part of the configuration that is equal in all processes.
type Cluster struct {
	FormatVersion int `json:"format_version"`
	// ID distinguishes this cluster's data from that of other clusters.
	ID string `json:"id"`
	// ShardCount is fixed for the lifetime of the cluster.
	ShardCount int     `json:"shard_count"`
	Nodes      []Node  `json:"nodes"`
	Witness    Witness `json:"witness"`
	// FileGracePeriod is the time for which an unreferenced file is kept after its last upload.
	FileGracePeriod time.Duration `json:"-"`
	// GCInterval is the time between rounds of file garbage collection.
	GCInterval time.Duration `json:"-"`
	// AuditInterval is the pause between two routine audits of references. 0 selects the default.
	AuditInterval time.Duration `json:"-"`
	// EraseWithin is the deadline for the bytes of a purged envelope, after the grace period of its files. See GetEraseWithin.
	EraseWithin time.Duration `json:"-"`
	// ReplaceAfter is the time for which a node is down before its replicas are re-created on others. 0 selects the default.
	ReplaceAfter time.Duration `json:"-"`
	// Archives is indexed by the name of a site.
	Archives map[string]*Archive `json:"archives,omitempty"`
	// TrustsAnchorAfterReboot lets a site that ran alone serve all envelopes after a power loss, without an operator. It is off
	// by default, because a machine that is restored with its anchor file can then seal an envelope twice. Turn it on if no
	// machine is ever restored from a snapshot (journal/power-cuts.md). It may differ between the processes.
	TrustsAnchorAfterReboot bool `json:"trust_anchor_after_reboot,omitzero"`
}

// clusterDocument is the JSON form of a Cluster, with durations such as "24h".
type clusterDocument struct {
	*Cluster
	FileGracePeriod *duration `json:"file_grace_period"`
	GCInterval      *duration `json:"gc_interval"`
	AuditInterval   *duration `json:"audit_interval,omitzero"`
	EraseWithin     *duration `json:"erase_within,omitzero"`
	ReplaceAfter    *duration `json:"replace_after"`
}

func (c *Cluster) newDocument() *clusterDocument {
	return &clusterDocument{c, (*duration)(&c.FileGracePeriod), (*duration)(&c.GCInterval), (*duration)(&c.AuditInterval), (*duration)(&c.EraseWithin), (*duration)(&c.ReplaceAfter)}
}

type duration time.Duration

func (d *duration) IsZero() bool { return *d == 0 }

func (d *duration) MarshalJSON() ([]byte, error) { return json.Marshal(time.Duration(*d).String()) }

func (d *duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = duration(parsed)
	return err
}

// GetEraseWithin returns EraseWithin, or its default for 0.
func (c *Cluster) GetEraseWithin() time.Duration { return cmp.Or(c.EraseWithin, DefaultEraseWithin) }

// GetNodeIDs returns the nodes of site in ascending order.
func (c *Cluster) GetNodeIDs(site ids.Site) []ids.NodeID {
	var nodeIDs []ids.NodeID
	for _, node := range c.Nodes {
		if node.ID.GetSite() == site {
			nodeIDs = append(nodeIDs, node.ID)
		}
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}

// FindNode returns the storage node with the given id, and whether there is one.
func (c *Cluster) FindNode(id ids.NodeID) (Node, bool) {
	for _, node := range c.Nodes {
		if node.ID == id {
			return node, true
		}
	}
	return Node{}, false
}

// Validate returns an error for the first invalid field.
func (c *Cluster) Validate() error {
	switch {
	case c.FormatVersion != FormatVersion:
		return fmt.Errorf("format_version is %d, but this program supports only %d", c.FormatVersion, FormatVersion)
	case c.ID == "":
		return errors.New("cluster id is empty")
	case c.ShardCount < 1 || c.ShardCount > MaxShardCount:
		return fmt.Errorf("shard count %d is not between 1 and %d", c.ShardCount, MaxShardCount)
	case c.FileGracePeriod < 0:
		return fmt.Errorf("file grace period %s is negative", c.FileGracePeriod)
	case c.GCInterval <= 0:
		return fmt.Errorf("GC interval %s is not positive", c.GCInterval)
	case c.AuditInterval < 0:
		return fmt.Errorf("audit_interval %s is negative", c.AuditInterval)
	case c.EraseWithin < 0:
		return fmt.Errorf("erase_within %s is negative", c.EraseWithin)
	case c.ReplaceAfter < 0:
		return fmt.Errorf("replace_after %s is negative", c.ReplaceAfter)
	}
	for _, site := range []ids.Site{ids.SiteA, ids.SiteB} {
		if nodeCount := len(c.GetNodeIDs(site)); nodeCount < MinNodesPerSite {
			return fmt.Errorf("site %s has %d nodes, but needs at least %d", site, nodeCount, MinNodesPerSite)
		}
	}
	isListed := map[ids.NodeID]bool{}
	for index, node := range c.Nodes {
		if node.ID == 0 || node.ID == ids.Witness || isListed[node.ID] {
			return fmt.Errorf("nodes[%d] has the missing, reserved or duplicate name %q", index, node.ID)
		}
		isListed[node.ID] = true
	}
	return c.validateAddresses()
}

// validateAddresses checks that each address is well formed and has one user. The two sites may be
// separate private networks, so only addresses that are dialed from the same site must differ.
func (c *Cluster) validateAddresses() error {
	for _, site := range []ids.Site{ids.SiteA, ids.SiteB} {
		users := map[string]string{}
		var err error
		claimAddress := func(user, address string) {
			if err == nil {
				err = validateAddress(user, address)
			}
			if previous, isUsed := users[address]; isUsed && err == nil {
				err = fmt.Errorf("%s and %s are both %s", previous, user, address)
			}
			users[address] = user
		}
		claimAddress("the address of the witness", c.Witness.Address)
		for _, node := range c.Nodes {
			claimAddress("the peer address of "+node.ID.String(), node.getAddressFrom(site))
			if node.ID.GetSite() == site {
				claimAddress("the API address of "+node.ID.String(), node.APIAddress)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (n Node) getAddressFrom(site ids.Site) string {
	if site != n.ID.GetSite() && n.RemoteAddress != "" {
		return n.RemoteAddress
	}
	return n.PeerAddress
}

func validateAddress(description, address string) error {
	host, port, splitErr := net.SplitHostPort(address)
	number, portErr := strconv.ParseUint(port, 10, 16)
	if splitErr != nil || portErr != nil || host == "" || number == 0 {
		return fmt.Errorf("%s, %q, is not host:port with a port from 1 to 65535", description, address)
	}
	return nil
}
