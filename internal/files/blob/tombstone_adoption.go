package blob

// A replica that has missed a delete adopts the tombstone. Otherwise its copy and one
// silent node would look like a later upload. So does a node that receives a copy of a deleted file.

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/net/transport"
)

// inheritTombstones takes files that repair is about to copy, and adds a tombstone for each that counts as deleted. Unlike
// confirmTombstones, it does not let the peer site decide for a silent or wiped node, which may have had a single_site upload.
func (r *Repairer) inheritTombstones(ctx context.Context, files []ids.FileInfo) error {
	files = slices.DeleteFunc(slices.Clone(files), func(file ids.FileInfo) bool { return r.local.tombstones.hasKey(file.Key) })
	if len(files) == 0 {
		return nil
	}
	states, err := r.findRevivedFiles(ctx, files)
	if err = errors.Join(err, ctx.Err()); err != nil {
		return err
	}
	for key, state := range states {
		if state == deletionEffective {
			r.local.addMissingTombstone(key)
		}
	}
	return nil
}

// addMissingTombstone has no effect if the node has a tombstone or a copy of key.
func (r *LocalReplica) addMissingTombstone(key ids.FileKey) {
	if _, err := r.options.Packs.Stat(key); errors.Is(err, pack.ErrNotFound) && !r.tombstones.hasKey(key) {
		r.addTombstone(key, time.Time{})
	}
}

// listTombstonesToRecheck returns this node's revived files in the last pass of a move. A joining node receives no
// uploads, so it may have inherited a tombstone that a later upload has ended on the other members.
func (r *Repairer) listTombstonesToRecheck(pass copyPass) (files []*ListedFile) {
	if pass.placement.IsSwitched {
		for _, key := range r.local.tombstones.listRevivedKeys(pass.group) {
			files = append(files, &ListedFile{Key: key[:]})
		}
	}
	return files
}

// recheckTombstones ends those of listTombstonesToRecheck for which a later upload is possible. It must
// run before the move completes, because queries then omit a failed former member that has the upload.
func (r *Repairer) recheckTombstones(ctx context.Context, pass copyPass) error {
	for files := range slices.Chunk(r.listTombstonesToRecheck(pass), maxBatchFiles) {
		if err := r.renewUndeletedFiles(ctx, files); err != nil {
			return err
		}
	}
	return nil
}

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
	if err := r.announceTombstones(ctx, source, deletedKeys); err != nil {
		slog.Debug("announcement of tombstones failed", "target", source, "error", err)
	}
}

func (r *Repairer) announceTombstones(ctx context.Context, target ids.NodeID, keys []ids.FileKey) error {
	message := transfer.Message{Node: target, Channel: transport.ChannelBulkBacklog, Method: methodAdoptTombstones, Timeout: 2 * queryTimeout}
	_, err := r.links.BeginCall(message, ids.JoinFileKeys(keys)).WaitForReply(ctx)
	return err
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
// From cluster version 4, a node without a copy adds one too, because a handoff is about to send it the file.
func (r *LocalReplica) serveTombstoneAdoption(ctx context.Context, _ ids.NodeID, payload []byte) ([]byte, error) {
	var keys []ids.FileKey
	var copies []pack.Info
	for _, key := range ids.SplitFileKeySet(payload) {
		info, err := r.options.Packs.Stat(key)
		isEligible := err == nil && !info.UploadTime.After(r.startTime) || errors.Is(err, pack.ErrNotFound)
		if isEligible && !r.tombstones.hasKey(key) {
			keys, copies = append(keys, key), append(copies, info)
		}
	}
	locations, err := r.quorum.findTombstones(ctx, keys)
	for index := range locations {
		switch found := &locations[index]; {
		case found.getDeletionAnswer() != answerDeleted:
		case copies[index].UploadTime.IsZero():
			r.addMissingTombstone(keys[index])
		case found.holder == r.self:
			r.addTombstone(keys[index], copies[index].UploadTime)
		}
	}
	return nil, err
}
