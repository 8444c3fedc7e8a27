package blob

// A replica that has missed a delete adopts the tombstone. Otherwise its copy and one
// silent node would look like a later upload.

import (
	"context"
	"log/slog"
	"slices"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/transfer"
	"serafin.example/store/internal/transport"
)

// reconcileTombstones takes files that repair is about to copy from source. It ends this node's tombstones of those that may
// have been uploaded again, and announces the others. The copy then invalidates an ended tombstone that is still stored.
func (r *Repairer) reconcileTombstones(ctx context.Context, source ids.NodeID, files []ids.FileInfo) {
	keys := slices.DeleteFunc(getKeys(files), func(key ids.FileKey) bool { return !r.local.tombstones.hasKey(key) })
	if len(keys) == 0 {
		return
	}
	deletedKeys := r.confirmTombstones(ctx, keys)
	for _, key := range keys {
		// A stop interrupts the query, and also the copy.
		if !slices.Contains(deletedKeys, key) && ctx.Err() == nil {
			r.local.tombstones.removeKey(key)
		}
	}
	if len(deletedKeys) == 0 {
		return
	}
	message := transfer.Message{Node: source, Channel: transport.ChannelBulkBacklog, Method: methodAdoptTombstones, Timeout: 2 * queryTimeout}
	if _, err := r.links.BeginCall(message, ids.JoinFileKeys(deletedKeys)).WaitForReply(ctx); err != nil {
		slog.Debug("announcement of tombstones failed", "target", source, "error", err)
	}
}

// confirmTombstones returns those of keys for which a later upload is ruled out, by this site or, if a node is silent, by the peer site.
func (r *Repairer) confirmTombstones(ctx context.Context, keys []ids.FileKey) (deletedKeys []ids.FileKey) {
	var uncertainKeys []ids.FileKey
	locations, _ := r.quorum.findTombstones(ctx, keys) // nil if ctx has ended
	for index := range locations {
		if own := locations[index].getDeletionAnswer(); own == answerDeleted {
			deletedKeys = append(deletedKeys, keys[index])
		} else if own == answerMaybeDeleted {
			uncertainKeys = append(uncertainKeys, keys[index])
		}
	}
	return append(deletedKeys, r.peer.selectKeysByDeletionAnswer(ctx, uncertainKeys, answerDeleted, answerAbsent)...)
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
