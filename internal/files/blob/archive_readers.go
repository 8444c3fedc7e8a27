package blob

// This file reads and checks archived files without promoting them.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/flow/admission"
	"serafin.example/store/internal/net/transport"
)

// ErrAcceptedLoss marks the failed read of a file whose loss an operator has accepted. Both sites have answered without
// the file and no archive has failed, but a node that has not answered prevents a proof of its absence.
var ErrAcceptedLoss = errors.New("its loss was accepted")

// IsProvenAtSite reports whether this site's hot copies prove that a file exists.
func (d *Downloader) IsProvenAtSite(ctx context.Context, key ids.FileKey) bool {
	if d.quorum.local.hasRecentUpload(key) {
		return true
	}
	locations, err := d.quorum.collectEvidence(ctx, []ids.FileKey{key})
	return err == nil && locations[0].getExistence() == existenceProven
}

// OpenArchived returns a reader of file that stores nothing. If this site's archive fails or is slow, it reads a hot copy
// or the peer site's archive. hint is that of Archive.FindFiles.
func (d *Downloader) OpenArchived(ctx context.Context, hint ids.EnvelopeKey, key ids.FileKey, file ArchivedFile) (storeapi.FileReader, int64, error) {
	source := &hedgedSource{
		readHere: func(ctx context.Context, read *chunkRead) { readArchivedChunk(ctx, file, read) },
		readAtPeer: func(ctx context.Context, read *chunkRead) error {
			if d.quorum.readFromSite(ctx, transport.ChannelBulkStream, []*chunkRead{read}); read.answer.isHeld() {
				return nil
			}
			return d.peer.readFromPeerArchive(ctx, hint, read)
		},
	}
	info := ids.FileInfo{Key: key, Size: file.GetSize()}
	memory := newDownloadReservation(d.options.Admission.Memory, info)
	return exportReader(&fileReader{downloader: d, ctx: ctx, file: info, source: source.readChunk, memory: memory}, memory.acquireAmount())
}

// OpenWithoutStoring reads each chunk of a file that envelope lists from the first of these that has it: this site's hot
// tier, its archive, the peer site's hot tier, its archive. It has backlog priority. The error is problem.NotFound only
// if the file is certainly in none of them.
func (d *Downloader) OpenWithoutStoring(ctx context.Context, envelope ids.EnvelopeKey, file ids.FileInfo) (storeapi.FileReader, error) {
	memory := newDownloadReservation(d.options.Admission.Memory, file)
	memory.account = admission.Account{Class: admission.ClassBulk}
	if err := memory.waitForAmount(ctx); err != nil {
		return nil, err
	}
	source := func(ctx context.Context, read *chunkRead) error {
		if d.quorum.readFromBothTiers(ctx, transport.ChannelBulkBacklog, envelope, read); read.answer.isHeld() {
			return nil
		}
		ownAnswer := read.answer
		read.answer = answerUnknown
		d.includeArchive(read, envelope)
		err := (&peerSource{fetcher: d.backlog}).pullFromPeer(ctx, []*chunkRead{read})
		switch {
		case err != nil || read.answer.isHeld():
			return err
		case combineMisses(ownAnswer, read.answer) == answerAbsent:
			return NewNotFoundError(read.key)
		case ownAnswer != answerArchiveFailed && read.answer != answerArchiveFailed && d.cleanup.losses.getKind(read.key) == lossAccepted:
			return fmt.Errorf("%w; %w", newFileUnavailableError(read.key, nil), ErrAcceptedLoss)
		}
		return nil
	}
	reader := &fileReader{downloader: d, ctx: ctx, file: file, source: source, memory: memory}
	if _, err := reader.getChunk(0); err != nil {
		_ = reader.Close() // It cannot fail.
		return nil, err
	}
	return reader, nil
}

// CheckWithArchive is Check, except that it fetches only those files without a hot copy that verifyArchived returns.
func (r *Resolver) CheckWithArchive(ctx context.Context, files []ids.FileInfo, verifyArchived func([]ids.FileInfo) (unverified []ids.FileInfo, err error)) error {
	startTime := time.Now()
	locations, err := r.findIntactCopies(ctx, files)
	if err != nil {
		return err
	}
	missing := selectFiles(files, locations, func(found *location) bool { return found.holderCount == 0 })
	if len(missing) == 0 {
		return nil
	}
	unverified, err := verifyArchived(missing)
	if err != nil {
		return err
	}
	isUnverified := map[ids.FileKey]bool{}
	for _, file := range unverified {
		isUnverified[file.Key] = true
	}
	for index, file := range files {
		if !isUnverified[file.Key] {
			locations[index].holderCount = 1
		}
	}
	return r.finishCheck(ctx, files, locations, startTime)
}

// forgetArchivedLosses removes those of the first maxFlightsPerCall keys from the loss table that an intact bundle holds.
func (l *LossTracker) forgetArchivedLosses(ctx context.Context, keys []ids.FileKey) {
	files, _ := l.findArchivedFiles(ctx, ids.EnvelopeKey{}, keys[:min(len(keys), maxFlightsPerCall)]) // An error leaves nil elements.
	for index, file := range files {
		if file != nil && !file.IsDamaged() {
			l.cleanup.losses.removeLoss(keys[index])
		}
	}
}

// wasErased reports whether a purge has overtaken the request that has missed a file. An evicted file ends with
// its envelope's tombstone, without a delete that wasCollected would show.
func (l *LossTracker) wasErased(ctx context.Context, key ids.FileKey) bool {
	records := l.SuspectFiles.records.Load()
	if !l.hasArchive() || records == nil {
		return false
	}
	isReferenced, err := (*records).FindReferenced(ctx, []ids.FileKey{key})
	return err == nil && !isReferenced[0]
}
