package datadir

import (
	"errors"
	"fmt"
	"hash/crc32"

	"serafin.example/store/internal/base/ids"
)

// ErrForeign is wrapped by the error for the directory of another node or cluster.
var ErrForeign = errors.New("data directory does not match the configuration")

// getOwner returns the value that names this node in the inventory and in the write-ahead log.
func (o *Options) getOwner() uint64 {
	return uint64(crc32.ChecksumIEEE([]byte(o.ClusterID)))<<32 | uint64(o.Node)
}

// checkOwners refuses a directory whose files name only other owners. One foreign file among own ones is damage.
func (o *Options) checkOwners(owners []uint64) (err error) {
	for _, owner := range owners {
		switch {
		case owner == o.getOwner():
			return nil
		case owner>>32 == o.getOwner()>>32:
			err = fmt.Errorf("%w: it belongs to node %s, expected %s", ErrForeign, ids.NodeID(owner), o.Node)
		default:
			err = fmt.Errorf("%w: it belongs to another cluster, expected %q", ErrForeign, o.ClusterID)
		}
	}
	return err
}
