package blob

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"serafin.example/store/internal/ctxtime"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/iobuffer"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/progress"
	"serafin.example/store/internal/transfer"
	"serafin.example/store/internal/transport"
)

// Upload is a file that is durable and pinned at this site, and on its way to the peer site.
type Upload struct {
	ids.FileInfo
	// IsNew is false if this site already held the file.
	IsNew bool

	service *Service
	// peerWrite is the first attempt to write to the peer site, or nil if there is none.
	peerWrite *transfer.Call
}

// Upload returns once body is durable at this site. The transfer to the peer site starts first, and
// outlives ctx. expectedHash may be nil. A body with the wrong hash or over service.MaxFileSize stores nothing.
// gateNode is the node of the peer site that will probably call Ensure for the file, or 0.
func (s *Service) Upload(ctx context.Context, tenant ids.Tenant, gateNode ids.NodeID, expectedHash *ids.Hash, body io.Reader) (*Upload, error) {
	buffer, err := s.readHead(ctx, body)
	if err != nil {
		return nil, err
	}
	if len(buffer.data) > pack.ChunkSize {
		defer s.releaseBuffer(buffer)
		// The buffer is source and destination: the first chunk is copied onto itself, and the extra byte lies beyond it.
		return s.uploadLarge(ctx, tenant, expectedHash, io.MultiReader(bytes.NewReader(buffer.data), body), buffer.data[:0:pack.ChunkSize])
	}
	hash := ids.Hash(sha256.Sum256(buffer.data))
	upload := &Upload{FileInfo: ids.FileInfo{Key: ids.NewFileKey(tenant, hash), Size: int64(len(buffer.data))}, service: s}
	if expectedHash != nil {
		err = checkHash(*expectedHash, hash)
	}
	if err == nil {
		upload.peerWrite, err = s.beginFirstPeerWrite(ctx, gateNode, upload.Key, buffer.data)
	}
	if err != nil {
		s.releaseBuffer(buffer)
		return nil, err
	}
	if upload.IsNew, err = s.writeToSite(ctx, transport.ChannelBulk, upload.Key, buffer.data, func() { s.releaseBuffer(buffer) }); err != nil {
		return nil, err
	}
	s.watchPeerWrite(upload)
	return upload, nil
}

// fillBuffer fills buffer unless source ends first. It fails if ctx has ended meanwhile.
func fillBuffer(ctx context.Context, buffer []byte, source io.Reader) ([]byte, error) {
	buffer, err := iobuffer.AppendToCapacity(buffer, source)
	return buffer, cmp.Or(err, ctx.Err())
}

// readHead reads the whole body, or one byte more than a chunk, into the smallest buffer that fits.
func (s *Service) readHead(ctx context.Context, body io.Reader) (*uploadBuffer, error) {
	buffer, err := s.acquireBuffer(ctx, 0)
	for err == nil {
		if buffer.data, err = fillBuffer(ctx, buffer.data, body); err != nil {
			s.releaseBuffer(buffer)
			break
		}
		if len(buffer.data) < cap(buffer.data) || buffer.sizeIndex == len(bufferSizes)-1 {
			return buffer, nil
		}
		previous := buffer
		if buffer, err = s.acquireBuffer(ctx, previous.sizeIndex+1); err == nil {
			buffer.data = append(buffer.data, previous.data...)
		}
		s.releaseBuffer(previous)
	}
	return nil, err
}

// forEachChunk passes source to consume in chunks of cap(buffer) bytes, and a shorter last one.
func forEachChunk(ctx context.Context, source io.Reader, buffer []byte, consume func([]byte) error) error {
	for {
		chunk, err := fillBuffer(ctx, buffer[:0], source)
		if err == nil && len(chunk) > 0 {
			progress.Report(ctx)
			err = consume(chunk)
		}
		if err != nil || len(chunk) < cap(buffer) {
			return err
		}
	}
}

func (s *Service) uploadLarge(ctx context.Context, tenant ids.Tenant, expectedHash *ids.Hash, body io.Reader, buffer []byte) (*Upload, error) {
	if err := reserveBudget(ctx, s.largeUploads, 1); err != nil {
		return nil, err
	}
	defer s.largeUploads.Release(1)
	digest := newFileDigest()
	if expectedHash != nil {
		return s.streamToSites(ctx, ids.NewFileKey(tenant, *expectedHash), func(write func([]byte) error) error {
			err := forEachChunk(ctx, body, buffer, func(chunk []byte) error {
				if err := digest.addChunk(chunk); err != nil {
					return err
				}
				return write(chunk)
			})
			if err != nil {
				return err
			}
			return checkHash(*expectedHash, digest.getHash())
		})
	}
	// The hash selects the nodes, so without it the bytes have no destination yet.
	spool, err := os.CreateTemp(s.options.SpoolDirectory, "upload-")
	if err != nil {
		return nil, newSpoolError(err)
	}
	defer os.Remove(spool.Name())
	defer spool.Close()
	err = forEachChunk(ctx, body, buffer, func(chunk []byte) error {
		if err := digest.addChunk(chunk); err != nil {
			return err
		}
		if _, err := spool.Write(chunk); err != nil {
			return newSpoolError(err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return s.streamToSites(ctx, ids.NewFileKey(tenant, digest.getHash()), func(write func([]byte) error) error {
		return forEachChunk(ctx, io.NewSectionReader(spool, 0, digest.size), buffer, write)
	})
}

func newSpoolError(cause error) error {
	if errors.Is(cause, syscall.ENOSPC) {
		return newUnavailableError(problem.ReasonDiskFull, "the node has no space for the upload", cause)
	}
	return fmt.Errorf("spool upload: %w", cause)
}

// streamToSites sends the chunks that produce writes to both sites, and commits if produce succeeds.
func (s *Service) streamToSites(ctx context.Context, key ids.FileKey, produce func(write func([]byte) error) error) (*Upload, error) {
	var peer *transfer.Stream
	if partner, err := s.selectPartner(nil); err == nil {
		peer = s.openPeerStream(partner, key)
	}
	site := s.openSiteStream(transport.ChannelBulkStream, key)
	err := produce(func(chunk []byte) error {
		if peer != nil && peer.WriteChunk(ctx, chunk, transfer.AbandonIfUnresponsive) != nil {
			peer.Abort()
			peer = nil
		}
		return site.WriteChunk(ctx, chunk)
	})
	if err != nil {
		site.Abort()
		if peer != nil {
			peer.Abort()
		}
		return nil, err
	}
	upload := &Upload{FileInfo: site.file, service: s}
	if peer != nil {
		upload.peerWrite = peer.BeginCommit()
	}
	upload.IsNew, err = site.commitToQuorum(ctx)
	if err != nil && site.outcome.storedCount > 0 {
		// Two nodes failed during the stream. The copy on the third is the source for substitutes.
		err = s.startFetch(upload.FileInfo).waitUntilFinished(ctx)
	}
	if err != nil {
		return nil, err
	}
	if peer == nil && !s.options.IsPeerSiteGone() {
		s.startPush(upload.FileInfo)
	}
	return upload, nil
}

// WaitForPeer returns nil once the file is durable at the peer site. It tries other partners until
// ctx ends, and returns ErrPeerGone once the peer site is gone.
func (u *Upload) WaitForPeer(ctx context.Context) error {
	if u.peerWrite == nil {
		return u.pushUntilDurable(ctx)
	}
	err := u.waitForFirstWrite(ctx)
	if err == nil {
		return nil
	}
	if !errors.Is(err, transfer.ErrUnresponsive) {
		return u.pushUntilDurable(ctx)
	}
	// The silent partner may still answer, and then the second transfer is not needed.
	pushCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var isConfirmed atomic.Bool
	go func() {
		select {
		case <-u.peerWrite.GetFinished():
			if u.waitForFirstWrite(pushCtx) == nil {
				isConfirmed.Store(true)
				cancel()
			}
		case <-pushCtx.Done():
		}
	}()
	if err := u.pushUntilDurable(pushCtx); !isConfirmed.Load() {
		return err
	}
	return nil
}

// waitForFirstWrite gives up on a silent partner only if another one answers or the peer site is gone.
func (u *Upload) waitForFirstWrite(ctx context.Context) error {
	for {
		_, err := decodeWriteResult(u.peerWrite.WaitForReply(ctx))
		if err == nil {
			u.service.peerPins.addFile(u.FileInfo, 0)
		}
		if !errors.Is(err, transfer.ErrUnresponsive) {
			return err
		}
		if partner, selectErr := u.service.selectPartner(nil); selectErr != nil || !u.service.links.IsSuspect(partner) {
			return err
		}
	}
}

func (u *Upload) pushUntilDurable(parent context.Context) error {
	ctx, cancel := u.service.verdict.deriveContext(parent)
	defer cancel()
	for startTime := time.Now(); ctx.Err() == nil; {
		if err := u.service.Push(ctx, []ids.FileInfo{u.FileInfo}); err == nil || errors.Is(err, ErrPeerGone) {
			return err
		}
		_ = ctxtime.Sleep(ctx, min(transfer.GetCheckDelay(startTime), maxRetryDelay))
	}
	return cmp.Or(parent.Err(), context.Cause(ctx))
}

// maxRetryDelay is the longest pause between attempts, and so between checks of IsPeerSiteGone.
const maxRetryDelay = 200 * time.Millisecond
