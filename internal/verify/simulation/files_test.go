package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
)

const (
	fetchTimeout    = 3 * time.Second
	fetchRetryDelay = 100 * time.Millisecond
	filePageSize    = 40
	cleanupTimeout  = time.Second
)

type storedFile struct {
	ids.FileInfo
	pinEpoch   uint64
	uploadTime time.Duration
}

// fileStore models the file store of a site as one durable copy of each file.
type fileStore struct {
	*world
	site  *site
	files map[ids.FileKey]*storedFile
	// epoch is the cleanup epoch of the site map.
	epoch uint64
	// No file arrives from the peer before holdEndTime.
	holdEndTime time.Duration
	// interceptLookup, if not nil, receives a function that completes a FindAbsentFiles with its original result.
	interceptLookup func(completeLookup func(error))
}

func newFileStore(owner *site) *fileStore {
	return &fileStore{world: owner.world, site: owner, files: map[ids.FileKey]*storedFile{}, epoch: 1}
}

func newFileError(failed []ids.FileInfo) error {
	if len(failed) == 0 {
		return nil
	}
	return fmt.Errorf("%d files are unavailable", len(failed))
}

func (s *fileStore) hasFile(file ids.FileInfo) bool { return s.files[file.Key] != nil }

func (s *fileStore) findAbsent(files []ids.FileInfo) []ids.FileInfo {
	return slices.DeleteFunc(slices.Clone(files), s.hasFile)
}

func (s *fileStore) storeFile(file ids.FileInfo, pinEpoch uint64) *storedFile {
	if !s.hasFile(file) {
		s.files[file.Key] = &storedFile{FileInfo: file}
	}
	stored := s.files[file.Key]
	stored.pinEpoch = max(stored.pinEpoch, pinEpoch)
	return stored
}

func (s *fileStore) listFiles() []ids.FileInfo {
	files := make([]ids.FileInfo, 0, len(s.files))
	for _, stored := range s.files {
		files = append(files, stored.FileInfo)
	}
	slices.SortFunc(files, func(a, b ids.FileInfo) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	return files
}

func (s *fileStore) listPage(cursor []byte) (page []ids.FileInfo, nextCursor []byte) {
	page = slices.DeleteFunc(s.listFiles(), func(file ids.FileInfo) bool { return bytes.Compare(file.Key[:], cursor) <= 0 })
	if len(page) <= filePageSize {
		return page, nil
	}
	return page[:filePageSize], page[filePageSize-1].Key[:]
}

func (s *fileStore) canReceive() bool {
	return s.site.files == s && s.now >= s.holdEndTime && s.isLinkUp()
}

// fetchFiles pins each file at pinEpoch, and first copies it from the peer if it is absent.
func (s *fileStore) fetchFiles(files []ids.FileInfo, pinEpoch uint64, done func(failed []ids.FileInfo)) {
	deadline := s.now + fetchTimeout
	var attempt func(canCopy bool)
	attempt = func(canCopy bool) {
		files = slices.DeleteFunc(slices.Clone(files), func(file ids.FileInfo) bool {
			isAvailable := s.hasFile(file) || canCopy && s.canReceive() && s.site.getPeer().files.hasFile(file)
			if isAvailable {
				s.storeFile(file, pinEpoch)
			}
			return isAvailable
		})
		delay := 2 * linkDelay
		if canCopy {
			delay = fetchRetryDelay
		}
		if len(files) == 0 || s.now >= deadline {
			s.schedule(s.drawQuorumDelay(), func() { done(files) })
		} else {
			s.schedule(delay+s.drawQuorumDelay(), func() { attempt(true) })
		}
	}
	s.schedule(s.drawQuorumDelay(), func() { attempt(false) })
}

// uploadFile stores a file and starts its transfer to the peer, which may be lost.
func (s *fileStore) uploadFile(file ids.FileInfo, pinEpoch uint64) {
	s.storeFile(file, pinEpoch).uploadTime = s.now
	peer := s.site.getPeer()
	s.sendBetween(s.site, peer, func() {
		if peer.files.canReceive() {
			peer.files.storeFile(file, 0).uploadTime = s.now
		}
	})
}

// runCleanupRound takes every file of the site as a possible candidate. Its deletes arrive late.
func (s *fileStore) runCleanupRound() {
	s.epoch++
	epoch, candidates := s.epoch, s.listFiles()
	for _, p := range s.site.group.processes {
		// A node learns epochs in order, and may fall behind by many.
		p.epochArrivalTime = max(p.epochArrivalTime, s.now+s.drawDuration(time.Millisecond, s.profile.maxEpochDelay))
		s.schedule(p.epochArrivalTime-s.now, func() { p.pinEpoch = epoch })
	}
	s.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	candidates = candidates[:min(len(candidates), shard.MaxCleanupKeys)]
	request := &shard.CleanupRequest{Epoch: epoch, ReleasedAfter: new(uint64)}
	for _, file := range candidates {
		request.FileKeys = append(request.FileKeys, file.Key[:])
	}
	s.startCall(s.site, s.site, &shard.Call{CleanupRequest: request}, cleanupTimeout, nil, func(reply *shard.Reply, err error) {
		if err != nil || reply.CleanupReply == nil {
			return
		}
		for index, file := range candidates {
			if !reply.CleanupReply.IsReferenced[index] {
				s.schedule(s.drawDuration(time.Millisecond, maxMessageDelay), func() { s.deleteFile(file, epoch) })
			}
		}
		s.settleReleasedRecords(epoch, reply.CleanupReply.Released)
	})
}

func (s *fileStore) settleReleasedRecords(epoch uint64, records []*shard.ReleasedFiles) {
	request := &shard.CleanupRequest{Epoch: epoch}
	for _, record := range records {
		request.SettledReleasedSequences = append(request.SettledReleasedSequences, record.Sequence)
	}
	if len(records) > 0 {
		s.coverage["released files"]++
		s.startCall(s.site, s.site, &shard.Call{CleanupRequest: request}, cleanupTimeout, nil, func(*shard.Reply, error) {})
	}
}

// deleteFile applies the delete rule of a file replica.
func (s *fileStore) deleteFile(file ids.FileInfo, epoch uint64) {
	stored := s.files[file.Key]
	switch {
	case stored == nil || s.site.files != s || s.now-stored.uploadTime < s.profile.gracePeriod:
	case stored.pinEpoch >= epoch:
		s.coverage["delete refused by a pin"]++
	default:
		s.coverage["file deleted"]++
		s.writeTrace("site %s deletes file %v at epoch %d", s.site.id, fileDescription(file.Key), epoch)
		delete(s.files, file.Key)
		s.oracle.recordDelete(s.site, file)
	}
}

func (p *process) VerifyFiles(files []ids.FileInfo, _ ids.Check, done func(error)) {
	p.site.files.fetchFiles(files, 0, func(failed []ids.FileInfo) { p.postTask(func() { done(newFileError(failed)) }) })
}

// HasDoubtfulFiles is false, since a simulated site loses files only together with its group.
func (*process) HasDoubtfulFiles() bool { return false }

func (*process) IsFileDoubtful(ids.FileInfo) bool { return false }
