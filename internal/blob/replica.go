package blob

// This file holds the operations on this node's own pack store.

import (
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"math"
	"time"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/transfer"
)

// putLocal stores and pins a small file. It does not block, and done must not block.
func (s *Service) putLocal(key ids.FileKey, data []byte, sent stamp, done func(isNew bool, err error)) {
	s.options.Packs.Put(key, data, s.options.Packs.GetTime(), func(isNew bool, err error) {
		if err == nil {
			err = s.checkPlacement(key, sent, s.recordArrival(key, sent.epoch))
		} else if !errors.Is(err, pack.ErrBusy) {
			// Put may have dropped a corrupt copy before it failed.
			s.groups.revokeAuthority(key.GetGroup())
		}
		done(isNew, err)
	})
}

// recordArrival pins a file that has just become durable, and wakes the lookups that wait for it.
// The index entry is still in memory, so this does not wait for the disk.
func (s *Service) recordArrival(key ids.FileKey, epoch uint64) error {
	if _, err := s.pinLocal(key, epoch); err != nil {
		return err
	}
	s.arrivals.notifyWaiters(key)
	return nil
}

func (s *Service) pinLocal(key ids.FileKey, epoch uint64) (pack.Info, error) {
	info, err := s.options.Packs.Pin(key, epoch)
	if err == nil {
		s.localPins.addFile(ids.FileInfo{Key: key, Size: info.Size}, epoch)
	}
	return info, err
}

// lookUpLocal may read the disk. It ignores request.waitMilliseconds.
func (s *Service) lookUpLocal(request lookup) []answer {
	answers := make([]answer, len(request.keys))
	for index, key := range request.keys {
		var info pack.Info
		var err error
		switch request.mode {
		case modeStat:
			info, err = s.options.Packs.Stat(key)
		case modePin:
			info, err = s.pinLocal(key, request.epoch)
		case modeVerify:
			err = s.readGuarded(key, func() (err error) {
				info, err = s.options.Packs.Verify(key)
				return err
			})
		}
		answers[index] = s.getAnswer(key, info, err)
	}
	return s.checkAnswers(request, answers)
}

// lookUpRecent answers a modePin lookup from memory, or returns nil.
func (s *Service) lookUpRecent(request lookup) []answer {
	if request.mode != modePin {
		return nil
	}
	answers := make([]answer, len(request.keys))
	for index, key := range request.keys {
		size, isFound := s.localPins.getSize(key, request.epoch)
		if !isFound {
			return nil
		}
		answers[index] = answer(size)
	}
	return s.checkAnswers(request, answers)
}

func (s *Service) getAnswer(key ids.FileKey, info pack.Info, err error) answer {
	switch {
	case err == nil:
		return answer(info.Size)
	case errors.Is(err, pack.ErrNotFound), errors.Is(err, pack.ErrCorrupt):
		return s.groups.getNegativeAnswer(key.GetGroup())
	default:
		slog.Warn("file access failed", "group", key.GetGroup(), "error", err)
		return answerUnknown
	}
}

// readGuarded runs a read that may drop a corrupt copy from the index. The group has no authority
// while it runs, so no lookup can see the gap before the authority is revoked.
func (s *Service) readGuarded(key ids.FileKey, read func() error) error {
	group := key.GetGroup()
	s.groups.beginRead(group)
	defer s.groups.endRead(group)
	err := read()
	if errors.Is(err, pack.ErrCorrupt) {
		s.localPins.removeFile(key)
		s.sitePins.removeFile(key)
		s.groups.revokeAuthority(group)
		s.cleanup.lostFiles.addKey(key)
	}
	return err
}

// readLocal reads chunks until they exceed half of transfer.MaxExportSize. It checks a file of one
// chunk against its SHA-256, which also finds bytes that were wrong before they were checksummed.
func (s *Service) readLocal(reads []*chunkRead) {
	byteCount := 0
	for _, read := range reads {
		if byteCount > transfer.MaxExportSize/2 {
			return
		}
		var info pack.Info
		err := s.readGuarded(read.key, func() (err error) {
			read.data, info, err = s.options.Packs.ReadChunk(read.key, read.index, read.data)
			if err == nil && info.Size <= pack.ChunkSize && sha256.Sum256(read.data) != read.key.GetHash() {
				slog.Warn("file with valid checksums does not match its SHA-256", "group", read.key.GetGroup())
				return errors.Join(pack.ErrCorrupt, s.deleteLocal(read.key, math.MaxUint64))
			}
			return err
		})
		read.answer = s.getAnswer(read.key, info, err)
		byteCount += len(read.data)
	}
}

// deleteLocal removes this node's copy whatever its upload time, unless it is pinned at epoch or later.
func (s *Service) deleteLocal(key ids.FileKey, epoch uint64) error {
	_, err := s.options.Packs.Delete(key, epoch, s.options.Packs.GetTime().Add(time.Hour))
	s.localPins.removeFile(key)
	return err
}

// localSink writes a large file to this node's pack store.
type localSink struct {
	service *Service
	key     ids.FileKey
	stamp   stamp
	writer  *pack.Writer
}

func (s *Service) newLocalSink(key ids.FileKey, sent stamp) *localSink {
	return &localSink{s, key, sent, s.options.Packs.NewWriter(key)}
}

func (l *localSink) WriteChunk(_ context.Context, chunk []byte) error { return l.writer.Write(chunk) }

func (l *localSink) Commit(context.Context) ([]byte, error) {
	isNew, err := l.writer.Commit(l.service.options.Packs.GetTime())
	if err == nil {
		err = l.service.checkPlacement(l.key, l.stamp, l.service.recordArrival(l.key, l.stamp.epoch))
	}
	return encodeWriteResult(isNew, err)
}

func (l *localSink) Abort() { l.writer.Abort() }
