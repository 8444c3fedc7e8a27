package blob

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
)

const (
	// maxInFlightAge is the age up to which a file of the peer site may still be on its way here.
	maxInFlightAge = 10 * time.Second
	// unowedFetchTimeout bounds the time for which files that are not owed delay a pass.
	unowedFetchTimeout = 30 * time.Second
)

// missingFile is a file of the peer site that no live node of this site holds.
type missingFile struct {
	age          time.Duration
	isReferenced bool
	// isReferenceUnknown means that a shard has not answered. isReferenced is then false.
	isReferenceUnknown bool
	// isGroupCovered means that the file was never acknowledged as being at this site.
	isGroupCovered bool
	// atPeer is what the copies at the peer site show.
	atPeer existence
	// isEvictable is the result of Records.FindEvictable.
	isEvictable bool
}

type remedy uint8

const (
	// remedyCollect leaves the file to the peer site's cleanup. A copy would restart its grace period.
	remedyCollect remedy = iota
	// remedyFetch copies the file without an effect on the status.
	remedyFetch
	remedyOwe
	// remedyDefer leaves the file to a later pass. A copy would count as an upload of a file that may have been deleted.
	remedyDefer
	// remedyKeepEvicted leaves the file to this site's archive.
	remedyKeepEvicted
	// remedyRetry is remedyDefer for a file that the site may need, so its group is not covered meanwhile.
	remedyRetry
)

func (f missingFile) chooseRemedy(gracePeriod time.Duration) remedy {
	switch isUnreferenced := !f.isReferenced && !f.isReferenceUnknown; {
	case f.isEvictable && f.age >= gracePeriod:
		return remedyKeepEvicted
	case f.isEvictable:
		return remedyDefer // After a purge, only a hot copy would keep a recent upload.
	case isUnreferenced && (f.age >= gracePeriod || f.atPeer == existenceDeleted):
		return remedyCollect
	case isUnreferenced && f.atPeer == existenceUncertain:
		return remedyDefer
	case !f.isReferenced && f.atPeer != existenceProven:
		return remedyRetry
	case !f.isGroupCovered || !isUnreferenced && f.age >= maxInFlightAge:
		return remedyOwe
	default:
		return remedyFetch
	}
}

// settleDifference lists the peer site's files in the differing buckets. It records a checkpoint only if
// this node lacks none that is needed.
func (c *comparer) settleDifference(ctx context.Context, comparison *groupComparison, isRoutine bool) error {
	group, isComplete := comparison.group, true
	for keys, hasMore := getGroupRange(group), true; hasMore; {
		if c.catchUp == CatchUpStalled && time.Since(c.listingStartTime) > stalledPassDuration {
			return nil
		}
		query := c.buildQuery(comparison, true)
		// Returning disks may have brought files that were out of reach when the peer site compared.
		query.ListStart, query.RevokesCheckpoints = keys.start[:], !c.view.covered.hasGroup(group) && !c.hasRevoked[group]
		differences, err := c.callPeerSite(ctx, &ComparisonRequest{Queries: []*GroupQuery{query}, IsRoutine: isRoutine})
		if err != nil {
			return err
		}
		c.hasRevoked[group] = c.hasRevoked[group] || query.RevokesCheckpoints
		comparison.recordAbsence(differences[0])
		files := differences[0].Files
		hasMore = len(files) == comparisonPageSize && keys.skipThrough(ids.FileKey(files[len(files)-1].Key))
		files = slices.DeleteFunc(files, func(file *ListedFile) bool {
			return isRoutine && file.getAge() < maxInFlightAge || !c.lacksFile(ids.FileKey(file.Key))
		})
		neededCount, err := c.obtainFiles(ctx, group, files)
		if err != nil {
			return err
		}
		isComplete = isComplete && neededCount == 0
	}
	if isComplete {
		c.completeComparison(comparison, isRoutine)
	}
	return nil
}

func (x *ListedFile) getAge() time.Duration {
	return time.Duration(x.AgeMilliseconds) * time.Millisecond
}

func getListedKeys(files []*ListedFile) (keys []ids.FileKey) {
	for _, file := range files {
		keys = append(keys, ids.FileKey(file.Key))
	}
	return keys
}

// obtainFiles takes files that this node lacks, and returns how many of them the site needs.
func (c *comparer) obtainFiles(ctx context.Context, group ids.FileGroup, files []*ListedFile) (neededCount int, err error) {
	if len(files) == 0 {
		return 0, nil
	}
	locations, err := c.Quorum.runQuery(ctx, queryOptions{mode: modeStat, keys: getListedKeys(files)})
	if err != nil {
		return 0, err
	}
	var missing []*ListedFile
	for index, file := range files {
		if locations[index].holderCount == 0 && locations[index].isWorthFetching() {
			missing = append(missing, file)
		}
	}
	if len(missing) < len(files) {
		c.groups.markStale(group)
	}
	isEvictable := make([]bool, len(missing))
	if c.hasArchive() {
		// A guess would copy evicted files back whenever a shard is silent.
		if isEvictable, err = c.records.FindEvictable(ctx, getListedKeys(missing)); err != nil {
			return 0, err
		}
	}
	byRemedy := c.chooseRemedies(ctx, group, missing, isEvictable)
	for _, file := range byRemedy[remedyKeepEvicted] {
		c.cleanup.evicted.addKey(file.Key)
	}
	for _, file := range byRemedy[remedyCollect] {
		c.cleanup.collected.addKey(file.Key)
	}
	if owed := byRemedy[remedyOwe]; c.catchUp == CatchUpStalled {
		byRemedy[remedyFetch] = append(owed, byRemedy[remedyFetch]...)
	} else if len(owed) > 0 {
		slog.Warn("this site lacks files that the peer site holds; fetching them", "group", group, "file_count", len(owed))
		err = c.records.OweFiles(ctx, owed)
	}
	ctx, cancel := context.WithTimeout(ctx, unowedFetchTimeout)
	defer cancel()
	c.Backlog.Drain(ctx, byRemedy[remedyFetch]) // The next pass finds the files that failed.
	return len(files) - len(byRemedy[remedyCollect]) - len(byRemedy[remedyDefer]) - len(byRemedy[remedyKeepEvicted]), err
}

// chooseRemedies copies only a file with a reference or a proof, because the copy counts as an upload.
func (c *comparer) chooseRemedies(ctx context.Context, group ids.FileGroup, files []*ListedFile, isEvictable []bool) map[remedy][]ids.FileInfo {
	byRemedy := map[remedy][]ids.FileInfo{}
	isReferenced, err := c.records.FindReferenced(ctx, getListedKeys(files))
	existences, _ := c.Peer.fetchExistences(ctx, getListedKeys(files)) // An error leaves existenceUnknown.
	for index, file := range files {
		missing := missingFile{age: file.getAge(), isReferenced: err == nil && isReferenced[index], isReferenceUnknown: err != nil, isGroupCovered: c.view.covered.hasGroup(group)}
		missing.atPeer, missing.isEvictable = existences[index], isEvictable[index]
		if !c.hasOrigins() {
			missing.atPeer = existenceProven
		}
		chosen := missing.chooseRemedy(c.gracePeriod)
		byRemedy[chosen] = append(byRemedy[chosen], ids.FileInfo{Key: ids.FileKey(file.Key), Size: file.Size})
	}
	return byRemedy
}
