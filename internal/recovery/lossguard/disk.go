package lossguard

import (
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/records/crosssite"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/recovery/quarantine"
)

// Disk gives access to the replicas of this node.
type Disk struct {
	Records    multiraft.KeyScanner
	Quarantine *quarantine.Store
	// ShardOptions are those of shard.OpenReplicaCopy, without Shard.
	ShardOptions shard.Options
	// IsBehind reports whether an anchor file or a disk counter shows a write that Records lacks.
	IsBehind            func() bool
	IsQuarantinedIntact func(quarantine.Replica) bool
	GetLostDetachNumber func(ids.Shard) uint64
}

func (d Disk) describeShards(query Query) map[ids.Shard]ShardDisks {
	shards := map[ids.Shard]ShardDisks{}
	for _, id := range query.Shards {
		disks := ShardDisks{LostDetachNumber: d.GetLostDetachNumber(id)}
		if described, hasState := d.describeReplica(id, multiraft.NewReplicaReader(d.Records, multiraft.GroupID(id)), query); hasState {
			described.IsIntact = described.IsIntact && !d.IsBehind()
			disks.Copies = append(disks.Copies, described)
		}
		shards[id] = disks
	}
	for _, replica := range d.Quarantine.ListReplicas() {
		id := ids.Shard(replica.Group)
		if !slices.Contains(query.Shards, id) {
			continue
		}
		reader, err := d.Quarantine.OpenReplica(replica)
		if err != nil {
			continue // A copy that cannot be read counts as absent.
		}
		if described, hasState := d.describeReplica(id, reader.ReplicaReader, query); hasState {
			described.IsIntact = described.IsIntact && d.IsQuarantinedIntact(replica) && replica.Reason != multiraft.ReasonOverwrittenTail
			described.IsQuarantined = true
			shards[id] = ShardDisks{append(shards[id].Copies, described), shards[id].LostDetachNumber}
		}
		_ = reader.Close() // It has only read.
	}
	return shards
}

// storedStateReader omits the logged commands.
type storedStateReader struct{ multiraft.ReplicaReader }

func (storedStateReader) ScanCommands(func([]byte) bool) error { return nil }

func (d Disk) describeReplica(id ids.Shard, reader multiraft.ReplicaReader, query Query) (described Copy, hasState bool) {
	options, source := d.ShardOptions, shard.SourceReader(reader)
	if options.Shard = id; !query.ReplaysLog {
		source = storedStateReader{reader}
	}
	protocol := shard.OpenReplicaCopy(source, options, nil).GetHeader().GetProtocol()
	if protocol == nil {
		return Copy{}, false
	}
	_, member, identityErr := reader.GetIdentity()
	voters, appliedIndex, votersErr := reader.ReadVoters()
	described = Copy{
		Member: member, Voters: voters, GroupNumber: crosssite.GetGroupNumber(protocol.LogPosition), AppliedIndex: appliedIndex,
		DetachNumber: protocol.DetachNumber, IsIntact: identityErr == nil && votersErr == nil && protocol.Recovery.GetDefect() != crosssite.Defect_DEFECT_OUTDATED,
	}
	if protocol.Recovery.GetTrust() == crosssite.Trust_TRUST_UNCONFIRMED {
		described.DetachNumber = protocol.Recovery.RestartDetachNumber
	}
	for _, node := range protocol.Recovery.GetSourceNodes() {
		described.SourceNodes = append(described.SourceNodes, ids.NodeID(node))
	}
	return described, true
}
