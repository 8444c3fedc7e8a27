package datadir

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/recovery/quarantine"
)

// ListStepHashes returns the hashes of the steps that the replicas in a copy of a data directory have applied, or hold in
// live entries of their logs. It makes the copy at path unusable for a node. options lacks Shard.
func ListStepHashes(path string, shardCount int, options shard.Options) (hashes [][]byte, err error) {
	store, err := quarantine.Open(vfs.Default, path)
	if err != nil {
		return nil, err
	}
	disk := quarantine.DamagedDisk{DBDirectory: vfs.Default.PathJoin(path, dbName), LogPath: vfs.Default.PathJoin(path, logName), IsDBIntact: true}
	if err = store.PrepareDisk(disk); err == nil {
		err = store.MoveDisk(disk.DBDirectory, func(uint64) error { return nil })
	}
	if err != nil {
		return nil, fmt.Errorf("read the records in %s: %w", path, err)
	}
	for _, replica := range store.ListReplicas() {
		if int(replica.Group) >= shardCount {
			continue
		}
		reader, openErr := store.OpenReplica(replica)
		if err = errors.Join(err, openErr); openErr != nil {
			continue
		}
		options.Shard = ids.Shard(replica.Group)
		source := shard.OpenReplicaCopy(reader, options, nil)
		for key := range source.ScanEnvelopeKeys {
			for _, chain := range source.ReadEnvelope(key).Chains {
				for _, step := range chain.Branch.GetSteps() {
					hashes = append(hashes, step.Hash)
				}
			}
		}
		err = errors.Join(err, source.GetDamage(), reader.Close())
	}
	return hashes, err
}
