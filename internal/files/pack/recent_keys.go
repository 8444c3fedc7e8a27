package pack

import "serafin.example/store/internal/base/ids"

// MaxRecentKeys covers five minutes of a group's writes at 1,700 new files per second and site.
const MaxRecentKeys = 512

// keyRing holds the last MaxRecentKeys keys that were added to it.
type keyRing struct {
	keys      []ids.FileKey
	nextIndex int
}

func (r *keyRing) addKey(key ids.FileKey) {
	if len(r.keys) < MaxRecentKeys {
		r.keys = append(r.keys, key)
		return
	}
	r.keys[r.nextIndex], r.nextIndex = key, (r.nextIndex+1)%MaxRecentKeys
}

// ListRecentKeys returns those of the group's last MaxRecentKeys added or removed files whose bucket has its bit set in
// bucketMask. They are in no order, and may repeat.
func (s *Store) ListRecentKeys(group ids.FileGroup, bucketMask uint64) (keys []ids.FileKey) {
	g := s.index.lockGroup(group)
	defer g.mutex.Unlock()
	for _, key := range g.recentKeys.keys {
		if bucketMask&(1<<getBucketIndex(key)) != 0 {
			keys = append(keys, key)
		}
	}
	return keys
}
