package blob

// A site whose shards were restored or seeded has missed the purges that the peer site had already settled, so no
// queue of cleanup names their files. Each comparison finds them among the files that the peer site has collected.

import (
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/pack"
)

// peerCandidateSet holds up to collectedKeyCount files that this node has and the peer site has collected.
type peerCandidateSet struct {
	mutex sync.Mutex
	// queueTimes has the start of the grace period that ended when each file was found. A round that
	// began earlier omits the file, so repeated findings do not prolong it.
	queueTimes map[ids.FileKey]time.Time
}

func (s *peerCandidateSet) addKeys(keys []ids.FileKey, queueTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queueTimes == nil {
		s.queueTimes = map[ids.FileKey]time.Time{}
	}
	for _, key := range keys {
		if _, isQueued := s.queueTimes[key]; !isQueued && len(s.queueTimes) < collectedKeyCount {
			s.queueTimes[key] = queueTime
		}
	}
}

// takeKeys removes and returns up to limit keys whose time is before queuedBefore.
func (s *peerCandidateSet) takeKeys(queuedBefore time.Time, limit int) (keys []ids.FileKey, hasMore bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, queueTime := range s.queueTimes {
		if !queueTime.Before(queuedBefore) {
			continue
		}
		if len(keys) == limit {
			return keys, true
		}
		keys = append(keys, key)
		delete(s.queueTimes, key)
	}
	return keys, false
}

// ListCandidates is pack.Store.ListCandidates, followed by restored copies, and by the files of peerCandidateSet that are past their grace period.
// It lists each of those once. If the round does not delete the file, the next comparison finds it again.
func (r *LocalReplica) ListCandidates(queuedBefore time.Time, limit int) (pack.CandidatePage, error) {
	page, err := r.options.Packs.ListCandidates(queuedBefore, limit)
	for _, key := range page.DamagedKeys {
		r.cleanup.lostFiles.addKey(key) // If the round keeps the copy, this queues it again.
	}
	if err == nil && !page.HasMore && r.hasOrigins() {
		err = r.options.Packs.AddRestoredCandidates(&page, queuedBefore, limit-len(page.Keys))
	}
	if err != nil || page.HasMore {
		return page, err
	}
	var keys []ids.FileKey
	keys, page.HasMore = r.cleanup.peerCandidates.takeKeys(queuedBefore, limit-len(page.Keys))
	for _, key := range keys {
		if info, err := r.options.Packs.Stat(key); err == nil && info.UploadTime.Before(queuedBefore) {
			page.Keys = append(page.Keys, key)
		}
	}
	return page, nil
}
