package blob

// A node that has missed a delete brings its copy back, and repair spreads it. Such copies stay until cleanup finds
// them, because a merge may need them, but requests ignore them. A node keeps a tombstone for each recent
// delete, until a write that counts for a quorum or a renewal shows that the file is in use again.

import (
	"context"
	"math"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/net/transport"
)

// repairPlacementVersion stamps a copy that counts for no quorum, and so is valid under any placement.
const repairPlacementVersion = math.MaxUint64

// getDeletionAnswer takes the answers to modeUndeleted. It is answerDeleted or answerAbsent only if no write quorum can hold a later upload.
func (c *answerCounts) getDeletionAnswer() answer {
	switch mayHoldUpload := !c.isAbsent() && c.listLength-c.absentCount >= placement.GetFileWriteQuorum(c.listLength); {
	case mayHoldUpload && c.deletedCount > 0 && !c.isDurable():
		return answerMaybeDeleted
	case mayHoldUpload, c.listLength == 0:
		return answerUnknown
	case c.deletedCount > 0:
		return answerDeleted
	default:
		return answerAbsent
	}
}

// isDeletedAtBothSites takes each site's getDeletionAnswer.
func isDeletedAtBothSites(own, peer answer) bool {
	return own == answerDeleted && (peer == answerDeleted || peer == answerAbsent) || own == answerAbsent && peer == answerDeleted
}

func (c *QuorumClient) findTombstones(ctx context.Context, keys []ids.FileKey) ([]location, error) {
	return c.runQuery(ctx, queryOptions{mode: modeUndeleted, keys: keys})
}

func (p *PeerReplicator) fetchDeletionAnswers(ctx context.Context, keys []ids.FileKey) (answers []answer, err error) {
	err = p.selector.tryPartners(ctx, func(partner ids.NodeID) (err error) {
		answers, err = p.quorum.callLookup(ctx, partner, transport.ChannelRequest, lookup{mode: modeUndeleted, keys: keys})
		return err
	})
	return answers, err
}

// selectKeysByDeletionAnswer returns those of keys for which the peer site gives one of expectedAnswers, and none if it cannot be asked.
func (p *PeerReplicator) selectKeysByDeletionAnswer(ctx context.Context, keys []ids.FileKey, expectedAnswers ...answer) (selected []ids.FileKey) {
	if len(keys) == 0 {
		return nil
	}
	answers, _ := p.fetchDeletionAnswers(ctx, keys) // nil after an error
	for index, value := range answers {
		if slices.Contains(expectedAnswers, value) {
			selected = append(selected, keys[index])
		}
	}
	return selected
}

// FindDeletedFiles returns those of keys that cleanup has deleted and neither site has stored since, other than by repair.
// With an error, it includes those for which the answer of the peer site or of a node is missing.
func (d *Downloader) FindDeletedFiles(ctx context.Context, keys []ids.FileKey) (deletedKeys []ids.FileKey, err error) {
	locations, err := d.quorum.findTombstones(ctx, keys)
	var candidateKeys []ids.FileKey
	var ownAnswers []answer
	for index := range locations {
		if own := locations[index].getDeletionAnswer(); own != answerUnknown {
			candidateKeys, ownAnswers = append(candidateKeys, keys[index]), append(ownAnswers, own)
		}
	}
	if len(candidateKeys) == 0 {
		return nil, err
	}
	peerAnswers, peerErr := d.peer.fetchDeletionAnswers(ctx, candidateKeys)
	for index, own := range ownAnswers {
		switch {
		case peerErr != nil && own == answerDeleted:
			err = peerErr
		case peerErr != nil, peerAnswers[index] == answerUnknown, own == answerAbsent && peerAnswers[index] == answerAbsent:
			continue
		case !isDeletedAtBothSites(own, peerAnswers[index]):
			err = newNoAnswerError(candidateKeys[index])
		}
		deletedKeys = append(deletedKeys, candidateKeys[index])
	}
	return deletedKeys, err
}

// deletionState classifies a surplus copy. It is 0 if this site has no tombstone of the file.
type deletionState uint8

const (
	// deletionSuperseded means that a site may hold a later upload.
	deletionSuperseded deletionState = iota + 1
	// deletionEffective means that the file is deleted at this site, and the peer site agrees or does not answer. A later
	// upload at a silent peer site needs no renewal here, because downloads and cleanup ask that site themselves.
	deletionEffective
)

// findRevivedFiles has an entry for each of files that has a tombstone at this site.
func (r *Repairer) findRevivedFiles(ctx context.Context, files []ids.FileInfo) (map[ids.FileKey]deletionState, error) {
	locations, err := r.quorum.findTombstones(ctx, getKeys(files))
	if err != nil {
		return nil, err
	}
	states := map[ids.FileKey]deletionState{}
	for _, file := range selectFiles(files, locations, func(found *location) bool { return found.deletedCount > 0 }) {
		states[file.Key] = deletionSuperseded
	}
	keys := getKeys(selectFiles(files, locations, func(found *location) bool { return found.getDeletionAnswer() == answerDeleted }))
	if len(keys) > 0 {
		answers, peerErr := r.peer.fetchDeletionAnswers(ctx, keys)
		for index, key := range keys {
			if peerErr != nil || answers[index] != answerUnknown {
				states[key] = deletionEffective
			}
		}
	}
	return states, nil
}

// handOffDeletedFiles copies the deleted ones of files to replicas together with their tombstones, and returns the others.
func (r *Repairer) handOffDeletedFiles(ctx context.Context, replicas []ids.NodeID, files []ids.FileInfo) ([]ids.FileInfo, error) {
	states, err := r.findRevivedFiles(ctx, files)
	deletedKeys := slices.DeleteFunc(getKeys(files), func(key ids.FileKey) bool { return states[key] != deletionEffective })
	for index := 0; index < len(replicas) && len(deletedKeys) > 0 && err == nil; index++ {
		err = r.announceTombstones(ctx, replicas[index], deletedKeys)
	}
	for _, file := range files {
		header := writeHeader{file.Key, stamp{epoch: r.options.GetEpoch(), placementVersion: repairPlacementVersion}}
		for index := 0; index < len(replicas) && states[file.Key] == deletionEffective && err == nil; index++ {
			err = r.downloader.copyLargeFile(ctx, file, batchSource(r.pullFromSelf).readChunk, func() transfer.Sink {
				return r.links.OpenStream(replicas[index], transport.ChannelBulkBacklog, header.encodeHeader())
			})
		}
	}
	return removeDeletedFiles(files, states), err
}

func removeDeletedFiles(files []ids.FileInfo, states map[ids.FileKey]deletionState) []ids.FileInfo {
	return slices.DeleteFunc(slices.Clone(files), func(file ids.FileInfo) bool { return states[file.Key] == deletionEffective })
}
