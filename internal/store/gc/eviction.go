package gc

import (
	"slices"

	"serafin.example/store/internal/base/ids"
)

// evictFiles takes referenced files that no shard of this site needs hot. It deletes the hot copies of those that the peer
// site does not need hot either and whose bundles verify, and returns the files to postpone.
func (r *round) evictFiles(keys []ids.FileKey) (postponed []ids.FileKey, err error) {
	if r.hasArchiveFailed {
		return keys, nil
	}
	// selectDeletable only saves the reading of bundles. deleteCopies checks the copies again.
	for _, check := range []func([]ids.FileKey) (passed, postponed []ids.FileKey, err error){r.selectDeletable, r.selectArchivedAtPeer, r.selectVerified} {
		var failed []ids.FileKey
		keys, failed, err = check(keys)
		if postponed = append(postponed, failed...); err != nil || len(keys) == 0 {
			return postponed, err
		}
	}
	remaining, err := r.deleteCopies(keys, Action_ACTION_EVICT, &r.totals.evictedCount)
	return slices.Concat(postponed, remaining), err
}

// selectDeletable drops the files that no node holds.
func (r *round) selectDeletable(keys []ids.FileKey) (passed, postponed []ids.FileKey, err error) {
	files, err := checkCopies(r.site, r.placement, keys, r.epoch, false)
	for index, file := range files {
		if !file.isRetained() && len(file.deletableNodes) > 0 {
			passed = append(passed, keys[index])
		} else if file.absentCount < file.nodeCount {
			postponed = append(postponed, keys[index])
		}
	}
	return passed, postponed, err
}

// selectArchivedAtPeer keeps the hot tiers of the two sites equal, on which the cost of their comparison depends. If the
// peer site evicts nothing, a postponed file would return in every round. The audit of references queues it again instead.
func (r *round) selectArchivedAtPeer(keys []ids.FileKey) (passed, postponed []ids.FileKey, err error) {
	peer, err := r.site.searchPeerSite(keys)
	if err != nil || !peer.IsEvictionEnabled {
		return nil, nil, err
	}
	return selectKeys(keys, peer.Needs, FileNeed_FILE_NEED_NONE, FileNeed_FILE_NEED_BUNDLE), selectKeys(keys, peer.Needs, FileNeed_FILE_NEED_HOT), nil
}

// selectVerified makes the leader of each shard that references a file read its bundle back.
func (r *round) selectVerified(keys []ids.FileKey) (passed, postponed []ids.FileKey, err error) {
	verified, err := r.findNeeds(keys, true)
	if err != nil {
		return nil, nil, err
	}
	r.hasArchiveFailed = verified.HasArchiveFailed
	return selectKeys(keys, verified.Needs, FileNeed_FILE_NEED_BUNDLE), selectKeys(keys, verified.Needs, FileNeed_FILE_NEED_NONE, FileNeed_FILE_NEED_HOT), nil
}
