package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/provision"
	"serafin.example/store/internal/cluster/config"
)

const (
	// maxNodesPerSite rejects a mistyped count before it exhausts the machine.
	maxNodesPerSite = 200
	// The default shard count rises linearly from that of a small site to that of a large site.
	smallSiteNodeCount, smallSiteShardCount = 6, 12
	largeSiteNodeCount, largeSiteShardCount = 40, provision.DefaultShardCount
)

// Options configures a local cluster. Only Directory is required.
type Options struct {
	Directory string
	// Executable is the serafin program. The default is the running program.
	Executable string
	// NodesPerSite and ShardCount are fixed by the first start on Directory. 0 selects the directory's value or the default.
	// Once a node has been added or removed, NodesPerSite is ignored, and nodes keep their ports whatever BasePort is.
	NodesPerSite, ShardCount int
	// BasePort plus 1 is the API port of a1. 0 selects free ports.
	BasePort int
	// WANBandwidthMbit is the cap of each direction in Mbit/s. 0 is no cap.
	WANBandwidthMbit int
	// RTT is the round-trip time between sites. 0 is no delay.
	RTT time.Duration
	// FileGracePeriod, GCInterval, AuditInterval, EraseWithin and ReplaceAfter select the default if they are 0.
	FileGracePeriod, GCInterval, AuditInterval, EraseWithin, ReplaceAfter time.Duration
	// ArchiveAfter, unless it is nil, attaches GetArchiveDirectory to each site. The archives stay attached in later runs.
	ArchiveAfter *time.Duration
	// TrustsAnchorAfterReboot applies only to a new cluster.
	TrustsAnchorAfterReboot bool
	// ProxiesInsideSites also routes the traffic between the nodes of one site through the proxy, so that it can be cut.
	ProxiesInsideSites bool
	// OnProxyFailure, if set, is called when the proxy has run out of file descriptors or lost a process.
	OnProxyFailure func(error)

	isResumed, hasMembershipChanged bool
}

// resolvePaths makes Directory absolute, and sets Executable.
func (o *Options) resolvePaths() (err error) {
	if o.Directory == "" {
		return errors.New("the cluster's directory is the empty string")
	}
	if o.Directory, err = filepath.Abs(o.Directory); err == nil && o.Executable == "" {
		o.Executable, err = os.Executable()
	}
	return err
}

// resolveDefaults fills and checks the numeric options. existing is nil for a new directory.
func (o *Options) resolveDefaults(existing *config.Cluster) error {
	if existing != nil {
		nodeCount := len(existing.GetNodeIDs(ids.SiteA))
		if o.NodesPerSite != 0 && o.NodesPerSite != nodeCount && !o.hasMembershipChanged {
			return fmt.Errorf("--nodes-per-site is %d, but %s was created with %d; omit the flag or use a new directory", o.NodesPerSite, o.Directory, nodeCount)
		}
		if o.ShardCount != 0 && o.ShardCount != existing.ShardCount {
			return fmt.Errorf("--shards is %d, but %s was created with %d; omit the flag or use a new directory", o.ShardCount, o.Directory, existing.ShardCount)
		}
		o.NodesPerSite, o.ShardCount = nodeCount, existing.ShardCount
	}
	o.NodesPerSite = cmp.Or(o.NodesPerSite, config.MinNodesPerSite)
	o.ShardCount = cmp.Or(o.ShardCount, getDefaultShardCount(o.NodesPerSite))
	o.FileGracePeriod = cmp.Or(o.FileGracePeriod, config.DefaultFileGracePeriod)
	o.GCInterval = cmp.Or(o.GCInterval, config.DefaultGCInterval)
	o.ReplaceAfter = cmp.Or(o.ReplaceAfter, config.DefaultReplaceAfter)
	switch maxBasePort := math.MaxUint16 - 2*o.NodesPerSite; {
	case o.NodesPerSite < config.MinNodesPerSite || o.NodesPerSite > maxNodesPerSite:
		return fmt.Errorf("--nodes-per-site %d is not between %d and %d", o.NodesPerSite, config.MinNodesPerSite, maxNodesPerSite)
	case o.BasePort < 0 || o.BasePort > maxBasePort:
		return fmt.Errorf("--base-port %d is not between 0 and %d", o.BasePort, maxBasePort)
	case o.ArchiveAfter != nil && *o.ArchiveAfter < 0:
		return fmt.Errorf("--archive-after %s is negative", *o.ArchiveAfter)
	case o.RTT < 0:
		return fmt.Errorf("--rtt %s is negative", o.RTT)
	case o.WANBandwidthMbit < 0:
		return fmt.Errorf("--wan-bandwidth-mbit %d is negative", o.WANBandwidthMbit)
	}
	return nil
}

func getDefaultShardCount(nodesPerSite int) int {
	extraNodeCount := min(max(nodesPerSite, smallSiteNodeCount), largeSiteNodeCount) - smallSiteNodeCount
	return smallSiteShardCount + extraNodeCount*(largeSiteShardCount-smallSiteShardCount)/(largeSiteNodeCount-smallSiteNodeCount)
}

func (o *Options) getConfigDirectory(name string) string {
	return filepath.Join(o.Directory, "config", name)
}
