package blob

// This file tracks the files of which neither site has a copy, until they are uploaded again, collected,
// or given up by an operator.

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
)

const (
	// maxLossCount bounds the losses in a node's table that no operator has accepted.
	maxLossCount = 1024
	// maxAcceptedCount bounds the others, which must stay until the owed lists have settled them.
	maxAcceptedCount = 32 * maxLossCount
	lossRecordLength = ids.FileKeyLength + 1
	// owedLossLifetime exceeds the pause between two passes over an owed list.
	owedLossLifetime        = 30 * time.Second
	acceptedRecheckInterval = time.Minute
	// collectionCheckCount is the number of losses per recheck for which the replicas are asked about cleanup.
	collectionCheckCount = 16
)

// LossTracker records the files of which neither site has a copy.
type LossTracker struct {
	*environment
	quorum     *QuorumClient
	peer       *PeerReplicator
	downloader *Downloader
}

// recordLoss takes a file that a fetch has found at neither site. The caller then calls announceLosses.
func (l *LossTracker) recordLoss(ctx context.Context, key ids.FileKey, kind lossKind) {
	if kind > lossOwed && l.downloader.wasCollected(ctx, key) || kind == lossReferenced && l.wasErased(ctx, key) {
		return
	}
	table := &l.cleanup.losses
	wasReported := table.getKind(key) > lossOwed
	if table.addLoss(key, kind) {
		table.addUnannounced(key)
	}
	if !wasReported && kind > lossOwed {
		slog.Error("no intact copy of a file is left at either site; upload it again if it is in use", "sha256", key.GetHash().String())
	}
	l.cleanup.lostFiles.wakeRestore()
}

// recheckLosses forgets the files that this site holds again or has collected. An upload at either site
// reaches this one. The result fires when the next check is due, and is nil if there is no loss.
func (l *LossTracker) recheckLosses(ctx context.Context) <-chan time.Time {
	table := &l.cleanup.losses
	keys := slices.Collect(maps.Keys(table.getLosses()))
	keys = keys[:min(len(keys), 2*maxLossCount)]
	locations, _ := l.quorum.runQuery(ctx, queryOptions{mode: modeVerify, keys: keys}) // nil if ctx has ended
	for index := range locations {
		// keys is in random order, so every file gets its turn.
		if locations[index].holderCount > 0 || index < collectionCheckCount && l.downloader.wasCollected(ctx, keys[index]) {
			table.removeLoss(keys[index])
		}
	}
	l.forgetArchivedLosses(ctx, keys)
	table.saveOrWarn()
	if unaccepted, _ := l.ListLostFiles(); len(unaccepted) > 0 {
		return time.After(0)
	}
	if len(keys) > 0 {
		return time.After(acceptedRecheckInterval)
	}
	return nil
}

// dropAcceptedLosses returns failed without the accepted files that are still at neither site.
func (l *LossTracker) dropAcceptedLosses(ctx context.Context, failed []ids.FileInfo) []ids.FileInfo {
	if len(failed) == 0 {
		return nil
	}
	accepted := slices.DeleteFunc(slices.Clone(failed), func(file ids.FileInfo) bool { return l.cleanup.losses.getKind(file.Key) != lossAccepted })
	isAbsent := map[ids.FileKey]bool{}
	for index, err := range l.peer.fetchFiles(ctx, accepted, time.Now()) {
		isAbsent[accepted[index].Key] = errors.Is(err, errAbsent)
	}
	return slices.DeleteFunc(failed, func(file ids.FileInfo) bool { return isAbsent[file.Key] })
}

func (l *LossTracker) newLostFilesError(files []ids.FileInfo) *storeapi.LostFilesError {
	isUnaccepted := func(file ids.FileInfo) bool { return l.cleanup.losses.getKind(file.Key) != lossAccepted }
	return &storeapi.LostFilesError{Files: files, IsAccepted: !slices.ContainsFunc(files, isUnaccepted)}
}

// ListLostFiles returns the files that this node has found at neither site and that no operator has given
// up. isReferenced is true if a record is known to list one of them.
func (l *LossTracker) ListLostFiles() (keys []ids.FileKey, isReferenced bool) {
	for key, known := range l.cleanup.losses.getLosses() {
		if known.kind.isReported() {
			keys, isReferenced = append(keys, key), isReferenced || known.kind == lossReferenced
		}
	}
	return keys, isReferenced
}

// IsUnreadable reports whether this node has a damaged copy of a file, or cannot get one that it is owed, and no
// operator has given the file up. Such a file was uploaded, so it is unavailable and not unknown.
func (l *LossTracker) IsUnreadable(key ids.FileKey) bool {
	kind := l.cleanup.losses.getKind(key)
	return kind == lossOwed || kind != lossAccepted && l.options.Packs.HasDamagedCopy(key)
}

// AcceptLostFiles durably gives up on files: ListLostFiles omits them, and Drain no longer fails for them
// while they are at neither site. Reads of their records still fail until they are uploaded again.
func (l *LossTracker) AcceptLostFiles(keys []ids.FileKey) error {
	for _, key := range keys {
		l.cleanup.losses.addLoss(key, lossAccepted)
	}
	l.cleanup.lostFiles.wakeRestore()
	return l.cleanup.losses.saveLosses()
}
