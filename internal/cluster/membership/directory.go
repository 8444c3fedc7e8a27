// Package membership tells every process of a cluster which nodes both sites have, and where they are.
//
// A site's map decides its members. Each decision becomes a numbered Roster, which processes pass to
// each other and store. No roster undoes an addition or a removal, so the order and the source of messages do not matter.
package membership

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/cluster/config"
)

const formatVersion = 1

// Roster is one immutable version of a site's membership.
type Roster struct {
	// Version is 0 for the nodes in the topology file, and rises with every change.
	Version uint64        `json:"version"`
	Nodes   []config.Node `json:"nodes"`
	// Removed lists the decommissioned nodes. Their names are never used again.
	Removed []ids.NodeID `json:"removed,omitempty"`
}

// GetNodeIDs returns the members in ascending order.
func (r *Roster) GetNodeIDs() []ids.NodeID {
	nodeIDs := make([]ids.NodeID, len(r.Nodes))
	for index, node := range r.Nodes {
		nodeIDs[index] = node.ID
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}

// document is the format of the file and of the messages. An unknown roster has version 0.
type document struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	// Sites is indexed by ids.Site.
	Sites [2]Roster `json:"sites"`
	// HighestInvitedNumbers has the results of GetHighestInvitedNumber, which are 0 before cluster version 6.
	HighestInvitedNumbers [2]uint16 `json:"highest_invited_numbers,omitzero"`
}

func (d *document) validate(clusterID string) error {
	if d.FormatVersion != formatVersion || d.ClusterID != clusterID {
		return fmt.Errorf("rosters have format version %d and cluster %q, expected %d and %q", d.FormatVersion, d.ClusterID, formatVersion, clusterID)
	}
	for site, roster := range d.Sites {
		isForeign := func(node config.Node) bool { return node.ID.GetSite() != ids.Site(site) || node.ID.GetNumber() == 0 }
		if roster.Version > 0 && (len(roster.Nodes) == 0 || slices.ContainsFunc(roster.Nodes, isForeign)) {
			return fmt.Errorf("roster %d of site %s is empty or lists a node of another site", roster.Version, ids.Site(site))
		}
	}
	return nil
}

type siteState struct {
	roster  Roster
	nodeIDs []ids.NodeID
}

// Directory holds the newest roster of each site that a process knows. It is safe for concurrent use.
type Directory struct {
	fileSystem vfs.FS
	cluster    *config.Cluster
	paths      []string
	sites      [2]atomic.Pointer[siteState]
	// highestInvitedNumbers is indexed by ids.Site.
	highestInvitedNumbers [2]atomic.Uint32

	// mutex serializes changes and the calls of subscribers.
	mutex       sync.Mutex
	subscribers syncutil.Subscribers
}

// Open starts from the nodes of cluster, and applies the newest rosters stored in any of directories.
// Later rosters are stored in all of them. A copy in the configuration directory outlives the loss of
// the data disk, and a copy in the data directory allows the configuration to be read-only.
func Open(fileSystem vfs.FS, cluster *config.Cluster, directories ...string) (*Directory, error) {
	d := &Directory{fileSystem: fileSystem, cluster: cluster}
	for site := range d.sites {
		nodes := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node config.Node) bool { return node.ID.GetSite() != ids.Site(site) })
		d.setRoster(ids.Site(site), Roster{Nodes: nodes})
	}
	for _, directory := range directories {
		path := filepath.Join(directory, FileName)
		d.paths = append(d.paths, path)
		d.applyDocument(readFile(fileSystem, path, cluster.ID).document)
	}
	return d, nil
}

// GetRoster returns the roster of a storage site, without a lock.
func (d *Directory) GetRoster(site ids.Site) *Roster { return &d.sites[site].Load().roster }

// GetNodeIDs returns the members of a storage site in ascending order, without a lock. The caller
// must not modify the result.
func (d *Directory) GetNodeIDs(site ids.Site) []ids.NodeID { return d.sites[site].Load().nodeIDs }

// GetAllNodeIDs returns the members of site a, and then those of site b.
func (d *Directory) GetAllNodeIDs() []ids.NodeID {
	return slices.Concat(d.GetNodeIDs(ids.SiteA), d.GetNodeIDs(ids.SiteB))
}

// IsRemoved reports whether the storage node has been decommissioned.
func (d *Directory) IsRemoved(node ids.NodeID) bool {
	return slices.Contains(d.GetRoster(node.GetSite()).Removed, node)
}

// FindNode returns the addresses of a storage node. The topology file takes precedence, so that an
// operator can change an address there.
func (d *Directory) FindNode(id ids.NodeID) (config.Node, bool) {
	if node, isListed := d.cluster.FindNode(id); isListed || id.GetSite() > ids.SiteB {
		return node, isListed
	}
	return (&config.Cluster{Nodes: d.GetRoster(id.GetSite()).Nodes}).FindNode(id)
}

// Subscribe calls onChange now, and after every change of a roster. Calls never overlap. onChange must
// not block or change the Directory.
func (d *Directory) Subscribe(onChange func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.subscribers.AddSubscriber(onChange)
	onChange()
}

// InstallRoster merges roster with the known one, and stores the result if it is new.
func (d *Directory) InstallRoster(site ids.Site, roster Roster) {
	var change document
	change.Sites[site] = roster
	d.installRosters(change)
}

// RecordInvitation passes the number of node to all processes, so that it outlives the disks of its site.
func (d *Directory) RecordInvitation(node ids.NodeID) {
	var change document
	change.HighestInvitedNumbers[node.GetSite()] = node.GetNumber()
	d.installRosters(change)
}

// GetHighestInvitedNumber returns the highest node number that a process has recorded for a storage site, or 0.
func (d *Directory) GetHighestInvitedNumber(site ids.Site) uint16 {
	return uint16(d.highestInvitedNumbers[site].Load())
}

func (d *Directory) installRosters(received document) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.applyDocument(received) {
		return
	}
	slog.Info("membership changed", "site_a", d.GetNodeIDs(ids.SiteA), "site_b", d.GetNodeIDs(ids.SiteB))
	d.storeRosters()
	d.subscribers.NotifySubscribers()
}

func (d *Directory) applyDocument(received document) (hasChanged bool) {
	for site, roster := range received.Sites {
		if number := received.HighestInvitedNumbers[site]; number > d.GetHighestInvitedNumber(ids.Site(site)) {
			d.highestInvitedNumbers[site].Store(uint32(number))
			hasChanged = true
		}
		known := d.GetRoster(ids.Site(site))
		if merged := mergeRosters(*known, roster); merged.Version > known.Version {
			d.setRoster(ids.Site(site), merged)
			hasChanged = true
		}
	}
	return hasChanged
}

func (d *Directory) setRoster(site ids.Site, roster Roster) {
	d.sites[site].Store(&siteState{roster, roster.GetNodeIDs()})
}

// versions holds a Roster.Version and a highest invited number per site.
type versions struct {
	rosters               [2]uint64
	highestInvitedNumbers [2]uint16
}

func (d *document) getVersions() versions {
	return versions{[2]uint64{d.Sites[0].Version, d.Sites[1].Version}, d.HighestInvitedNumbers}
}

// newDocument returns the rosters that are newer than known.
func (d *Directory) newDocument(known versions) *document {
	result := &document{FormatVersion: formatVersion, ClusterID: d.cluster.ID}
	for site := range result.Sites {
		result.HighestInvitedNumbers[site] = d.GetHighestInvitedNumber(ids.Site(site))
		if roster := d.GetRoster(ids.Site(site)); roster.Version > known.rosters[site] {
			result.Sites[site] = *roster
		}
	}
	return result
}
