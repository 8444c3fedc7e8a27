package blob

import (
	"context"
	"fmt"
	"sync"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/iobuffer"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/transfer"
	"serafin.example/store/internal/transport"
)

// isStoredDerived decides the form on disk of a file whose base is whole.
func isStoredDerived(baseSize, appendedSize int64) bool {
	return baseSize >= pack.MinBaseSize && appendedSize > 0 && appendedSize <= min(baseSize, pack.ChunkSize)
}

// derivedWriter stores the files of which this site receives only the bytes after a base.
type derivedWriter struct {
	quorum     *QuorumClient
	resolver   *Resolver
	downloader *Downloader
	describer  *describer
	// wholeBases holds the bases of which a read has recently found a whole copy.
	wholeBases recentTable
}

// preparedBase is what a write needs to know of a base. Only root has to outlive the write, which pins it.
type preparedBase struct {
	digest fileDigest
	// root names the base, or the base's own base. Then appended holds the bytes between the two.
	root     ids.FileForm
	appended []byte
}

// maxBaseInspections allows for one inspection that drops the corrupt copies of a base, and one that precedes its fetch.
const maxBaseInspections = 3

// prepareBase fetches a missing base. With isExpected it first waits for one in flight.
func (w *derivedWriter) prepareBase(ctx context.Context, base ids.FileInfo, isExpected bool) (*preparedBase, error) {
	for inspectionCount := 1; ; inspectionCount++ {
		prepared, err := w.inspectBase(ctx, base.Key)
		if err == nil && prepared.digest.size != base.Size {
			return nil, fmt.Errorf("base %s has size %d, expected %d", base.Key.GetHash(), prepared.digest.size, base.Size)
		}
		if err == nil || inspectionCount == maxBaseInspections {
			return &prepared, err
		}
		pinned := make(chan error, 1)
		w.resolver.Ensure([]ids.FileInfo{base}, isExpected, func(err error) { pinned <- err })
		select {
		case err = <-pinned:
		case <-ctx.Done():
			err = ctx.Err()
		}
		if err != nil {
			return nil, err
		}
	}
}

// SetLocalBase makes request that of a file which extends the file of baseKey, if this site has that and it is not empty.
// For a file with a step, which has request.OnSent, it starts the peer site's check of the base.
func (u *Uploader) SetLocalBase(ctx context.Context, request *UploadRequest, baseKey ids.FileKey) (isFound bool) {
	base, err := u.quorum.derived.inspectBase(ctx, baseKey)
	if err != nil || base.digest.size == 0 {
		return false
	}
	request.Form, request.base = ids.FileForm{BaseHash: baseKey.GetHash(), BaseSize: base.digest.size}, &base
	if partner, err := u.selector.selectPartner(nil); err == nil && request.OnSent != nil && base.root.BaseSize >= pack.MinBaseSize {
		u.sendBasePrefetch(partner, ids.NewFileKey(request.Tenant, *request.ExpectedHash), base.root)
	}
	return true
}

// findRecentWholeBase reports whether the file of key was both whole and pinned at this site within recentLifetime.
func (w *derivedWriter) findRecentWholeBase(key ids.FileKey) (size int64, isFound bool) {
	_, isPinned := w.quorum.sitePins.getSize(key, w.quorum.options.GetEpoch())
	size, isWhole := w.wholeBases.getSize(key, 0)
	return size, isPinned && isWhole
}

// inspectBase takes one round trip inside the site, or none for a base in constant use. It fails if the site lacks the base.
func (w *derivedWriter) inspectBase(ctx context.Context, key ids.FileKey) (prepared preparedBase, err error) {
	stored := newChunkRead(key, 0)
	stored.acceptsDerived, stored.skipsWhole = true, true
	var reading sync.WaitGroup
	size, isRecent := w.findRecentWholeBase(key)
	if isRecent {
		stored.answer = answer(size)
	} else {
		reading.Go(func() { w.quorum.readFromSite(ctx, transport.ChannelBulkStream, []*chunkRead{stored}) })
	}
	description, err := w.describer.describeFile(ctx, key, withHashState)
	if reading.Wait(); err != nil || !stored.answer.isHeld() {
		return prepared, newFileUnavailableError(key, err)
	}
	if prepared.root = (ids.FileForm{BaseHash: key.GetHash(), BaseSize: description.size}); stored.form.IsDerived() {
		prepared.root, prepared.appended = stored.form, stored.data
	} else if !isRecent {
		w.wholeBases.addFile(ids.FileInfo{Key: key, Size: int64(stored.answer)}, 0)
	}
	prepared.digest, err = description.resumeDigest(key.GetHash())
	return prepared, err
}

// derivedSink is the verifying transfer.Sink for the bytes that follow a base. It holds them until their
// number decides the form on disk. Its calls may block.
type derivedSink struct {
	writer  *derivedWriter
	channel transport.Channel
	key     ids.FileKey
	form    ids.FileForm
	// isBaseExpected says that the base may be on its way to this site.
	isBaseExpected bool
	// base is nil until it has been inspected.
	base *preparedBase

	pending iobuffer.Sequence
	// target is nil until the form is decided.
	target transfer.Sink
}

func (s *derivedSink) WriteSegment(ctx context.Context, segment iobuffer.Shared) error {
	if s.pending.AppendPart(segment); s.target == nil && s.pending.Size <= pack.ChunkSize {
		return nil
	}
	return s.forwardPending(ctx, func(appended iobuffer.Shared) error { return s.target.WriteSegment(ctx, appended) })
}

func (s *derivedSink) Commit(ctx context.Context, last iobuffer.Shared, done func([]byte, error)) {
	s.pending.AppendPart(last)
	err := s.forwardPending(ctx, func(appended iobuffer.Shared) error {
		s.target.Commit(ctx, appended, done)
		return nil
	})
	if err != nil {
		s.Abort()
		done(nil, err)
	}
}

func (s *derivedSink) Abort() {
	if s.pending.Release(); s.target != nil {
		s.target.Abort()
	}
}

func (s *derivedSink) forwardPending(ctx context.Context, write func(iobuffer.Shared) error) error {
	if s.target == nil {
		if err := s.openTarget(ctx); err != nil {
			return err
		}
	}
	appended := s.pending.TakePrefix(s.pending.Size)
	defer appended.Release()
	return write(appended)
}

// openTarget also writes the bytes that precede pending in the form on disk.
func (s *derivedSink) openTarget(ctx context.Context) (err error) {
	if s.base == nil {
		if s.base, err = s.writer.prepareBase(ctx, s.form.GetBase(s.key), s.isBaseExpected); err != nil {
			return err
		}
	}
	// prefixSink takes the bytes of the base, which the resumed digest of a derived copy already covers.
	var prefixSink transfer.Sink
	if quorum := s.writer.quorum; isStoredDerived(s.base.root.BaseSize, int64(len(s.base.appended)+s.pending.Size)) {
		write := quorum.openSiteWrite(s.channel, s.key, s.base.root)
		prefixSink, s.target = write, &verifyingSink{write, s.base.digest}
	} else {
		s.target = quorum.openVerifiedSiteWrite(s.channel, s.key, ids.FileForm{})
		prefixSink, err = s.target, forEachChunk(ctx, s.base.root.GetBase(s.key).Key, s.writer.downloader.readLiveChunk, func(chunk []byte) error {
			return s.target.WriteSegment(ctx, iobuffer.Shared{Data: chunk})
		})
	}
	if err != nil || len(s.base.appended) == 0 {
		return err
	}
	return prefixSink.WriteSegment(ctx, iobuffer.Shared{Data: s.base.appended})
}

// storeRead makes a file that was read in derived form durable and pinned at this site.
func (w *derivedWriter) storeRead(ctx context.Context, channel transport.Channel, read *chunkRead) error {
	_, err := commitSink(ctx, &derivedSink{writer: w, channel: channel, key: read.key, form: read.form}, iobuffer.Shared{Data: read.data})
	return err
}
