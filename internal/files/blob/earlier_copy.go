package blob

import (
	"context"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
)

// earlierCopyLookup finds the copies that an upload's write may miss: in a group with substitutes or former members, two write quorums can be disjoint.
type earlierCopyLookup struct {
	quorum    *QuorumClient
	key       ids.FileKey
	startTime time.Time
	results   chan bool
}

// startEarlierCopyLookup does not block, so the lookup overlaps the body. It returns nil if the write will find any copy.
func (c *QuorumClient) startEarlierCopyLookup(key ids.FileKey) *earlierCopyLookup {
	if group := &c.options.GetPlacement().Groups[key.GetGroup()]; len(group.Nodes)+len(group.Former) < 2*writeQuorum {
		return nil
	}
	l := &earlierCopyLookup{quorum: c, key: key, startTime: time.Now(), results: make(chan bool, 1)}
	options := queryOptions{mode: modeStat, keys: []ids.FileKey{key}, extraAskCount: placement.MaxFileMemberCount, endsIfAbsent: true}
	c.startQuery(options, func(locations []location) { l.results <- locations[0].holderCount > 0 })
	return l
}

// waitForResult must precede the write's commit. After a slow body it repeats the lookup. l may be nil.
func (l *earlierCopyLookup) waitForResult(ctx context.Context) (hasCopy bool) {
	if l != nil && time.Since(l.startTime) > recentLifetime {
		l = l.quorum.startEarlierCopyLookup(l.key)
	}
	if l == nil {
		return false
	}
	select {
	case hasCopy = <-l.results:
	case <-ctx.Done():
	}
	return hasCopy
}
