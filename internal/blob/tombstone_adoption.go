package blob

// A replica that has missed a delete adopts the tombstone. Otherwise its copy and one
// silent node would look like a later upload.

import (
	"context"
	"log/slog"
	"slices"

	"serafin.example/store/internal/clusterversion"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/transfer"
	"serafin.example/store/internal/transport"
)

// announceTombstones takes files that repair is about to copy from source. Repair does not depend on the result.
func (r *Repairer) announceTombstones(ctx context.Context, source ids.NodeID, files []ids.FileInfo) {
	keys := slices.DeleteFunc(getKeys(files), func(key ids.FileKey) bool { return !r.local.tombstones.hasKey(key) })
	if len(keys) == 0 || !r.options.Transport.GetClusterVersion().IsActive(clusterversion.RevisedRules) {
		return
	}
	message := transfer.Message{Node: source, Channel: transport.ChannelBulkBacklog, Method: methodAdoptTombstones, Timeout: 2 * queryTimeout}
	if _, err := r.links.BeginCall(message, ids.JoinFileKeys(keys)).WaitForReply(ctx); err != nil {
		slog.Debug("announcement of tombstones failed", "target", source, "error", err)
	}
}

// serveTombstoneAdoption adds a tombstone only if the other members rule out a later upload on a write quorum, and the
// copy predates this process. A newer copy may belong to an upload that has yet to reach its second node.
func (r *LocalReplica) serveTombstoneAdoption(ctx context.Context, _ ids.NodeID, payload []byte) ([]byte, error) {
	var keys []ids.FileKey
	var copies []pack.Info
	for _, key := range ids.SplitFileKeySet(payload) {
		if info, err := r.options.Packs.Stat(key); err == nil && !info.UploadTime.After(r.startTime) && !r.tombstones.hasKey(key) {
			keys, copies = append(keys, key), append(copies, info)
		}
	}
	locations, err := r.quorum.findTombstones(ctx, keys)
	for index := range locations {
		if found := &locations[index]; found.getDeletionAnswer() == answerDeleted && found.holder == r.self {
			r.addTombstone(keys[index], copies[index].UploadTime)
		}
	}
	return nil, err
}
