package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/provision"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/domain/auth"
)

const (
	directoryMode = 0o700
	fileMode      = 0o600
	// lockTimeout lets the children of a killed supervisor, which share its lock, finish exiting.
	lockTimeout       = 2 * time.Second
	lockRetryInterval = 10 * time.Millisecond
	tokenLifetime     = 10 * 365 * 24 * time.Hour
)

var tenantNames = []string{"demo", "other"}

// lockDirectory creates directory if necessary. The lock is held until all copies of the returned file are closed.
func lockDirectory(ctx context.Context, directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, "lock"), os.O_CREATE|os.O_RDWR, fileMode)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	var lockErr error
	err = waitUntil(ctx, lockRetryInterval, func() bool {
		lockErr = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		return !errors.Is(lockErr, unix.EWOULDBLOCK)
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("another local cluster is running in %s", directory), file.Close())
	}
	if lockErr != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", file.Name(), lockErr), file.Close())
	}
	return file, nil
}

// prepareLayout reserves the ports of this run, and generates the keys if the directory has none.
func prepareLayout(options *Options, ports *portReservations) (*provision.Layout, error) {
	var existing *config.Cluster
	if _, err := os.Stat(options.getConfigDirectory("")); !errors.Is(err, fs.ErrNotExist) {
		if existing, err = readPreviousCluster(options); err != nil {
			return nil, fmt.Errorf("resume the cluster in %s: %w", options.Directory, err)
		}
	}
	if err := options.resolveDefaults(existing); err != nil {
		return nil, err
	}
	machines, err := reserveMachines(options, cmp.Or(existing, &config.Cluster{}), ports)
	if err != nil {
		return nil, err
	}
	if existing != nil {
		options.isResumed = true
		existing.FileGracePeriod, existing.GCInterval, existing.ReplaceAfter = options.FileGracePeriod, options.GCInterval, options.ReplaceAfter
		existing.AuditInterval, existing.EraseWithin = options.AuditInterval, options.EraseWithin
		return provision.NewLayout(*existing, machines)
	}
	return provision.CreateCluster(options.getConfigDirectory(""), provision.Options{
		Machines:                machines,
		ShardCount:              options.ShardCount,
		FileGracePeriod:         options.FileGracePeriod,
		GCInterval:              options.GCInterval,
		EraseWithin:             options.EraseWithin,
		AuditInterval:           options.AuditInterval,
		ReplaceAfter:            options.ReplaceAfter,
		TrustsAnchorAfterReboot: options.TrustsAnchorAfterReboot,
		TenantNames:             tenantNames,
		TokenScopes:             auth.AllScopes,
		TokenLifetime:           tokenLifetime,
	})
}

// readPreviousCluster returns the nodes of the previous run, without those that were decommissioned.
func readPreviousCluster(options *Options) (*config.Cluster, error) {
	cluster, err := config.ReadCluster(options.getConfigDirectory(ids.Witness.String()))
	if err != nil {
		return nil, err
	}
	rosters, err := readRosters(options, cluster)
	if err != nil {
		return nil, err
	}
	cluster.Nodes = slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node config.Node) bool { return rosters.IsRemoved(node.ID) })
	options.hasMembershipChanged = len(cluster.GetNodeIDs(ids.SiteA)) != len(cluster.GetNodeIDs(ids.SiteB))
	for _, site := range []ids.Site{ids.SiteA, ids.SiteB} {
		options.hasMembershipChanged = options.hasMembershipChanged || rosters.GetRoster(site).Version > 0
	}
	return cluster, nil
}

// reserveMachines returns the nodes of site a, those of site b, and the witness. It reserves the API
// ports first, so that no port that is picked freely collides with those that BasePort requires.
func reserveMachines(options *Options, previous *config.Cluster, ports *portReservations) (machines []provision.Machine, err error) {
	var previousPeerAddresses []string
	for _, site := range []ids.Site{ids.SiteA, ids.SiteB} {
		nodeIDs := previous.GetNodeIDs(site)
		for len(previous.Nodes) == 0 && len(nodeIDs) < options.NodesPerSite {
			nodeIDs = append(nodeIDs, ids.NewNodeID(site, uint16(len(nodeIDs)+1)))
		}
		for _, id := range nodeIDs {
			node, _ := previous.FindNode(id)
			machine := provision.Machine{Site: site, Number: id.GetNumber(), Host: loopbackAddress.String(), Rack: node.Rack}
			if options.BasePort == 0 || options.hasMembershipChanged {
				machine.APIPort, err = ports.reservePreferredPort(node.APIAddress)
			} else if machine.APIPort, err = ports.reservePort(options.BasePort + len(machines) + 1); err != nil {
				err = fmt.Errorf("%w (choose another --base-port, or 0 for free ports)", err)
			}
			if err != nil {
				return nil, err
			}
			machines, previousPeerAddresses = append(machines, machine), append(previousPeerAddresses, node.PeerAddress)
		}
	}
	machines = append(machines, provision.Machine{Site: ids.SiteWitness, Host: loopbackAddress.String()})
	for index, address := range append(previousPeerAddresses, previous.Witness.Address) {
		if machines[index].PeerPort, err = ports.reservePreferredPort(address); err != nil {
			return nil, err
		}
	}
	return machines, nil
}

// emptyDirectory removes the content of directory. The directory itself may be a mount point or a symbolic link.
func emptyDirectory(directory string) error {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
	return err
}
