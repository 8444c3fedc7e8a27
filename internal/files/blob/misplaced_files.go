package blob

import (
	"context"
	"slices"
	"sync"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

// A disk that returns after its node was replaced, or its site was bootstrapped again, holds misplaced files:
// their groups no longer list the node. They may be the last copies, so searches include them until
// handoff.go has moved them.

func findMisplacedGroups(e *environment) (groups groupSet) {
	files := e.options.GetPlacement()
	for group := range ids.FileGroup(ids.FileGroupCount) {
		if !isMember(&files.Groups[group], e.self) && e.options.Packs.GetGroupSummary(group).FileCount > 0 {
			groups.addGroup(group)
		}
	}
	return groups
}

// HasUncopiedMisplacedFiles reports whether this node has misplaced files, other than those that a move has copied from it.
func (c *Coverage) HasUncopiedMisplacedFiles() bool {
	return c.selectUncopiedGroups(findMisplacedGroups(c.service.environment)) != groupSet{}
}

func (c *Coverage) selectUncopiedGroups(misplacedGroups groupSet) (uncopiedGroups groupSet) {
	for _, group := range misplacedGroups.listGroups() {
		if !c.service.groups.getState(group).wasMember {
			uncopiedGroups.addGroup(group)
		}
	}
	return uncopiedGroups
}

// misplacedReportTable holds the uncopied groups of each node's last report. Unlike a view, it keeps those of a node that is down.
type misplacedReportTable struct {
	// groups maps an ids.NodeID to a groupSet.
	groups sync.Map
}

func (t *misplacedReportTable) recordReports(reports map[ids.NodeID]*CoverageReport) {
	for node, report := range reports {
		if len(report.UncopiedGroups) > 0 {
			t.groups.Store(node, decodeGroupSet(report.UncopiedGroups))
		}
	}
}

func (t *misplacedReportTable) hasGroup(node ids.NodeID, group ids.FileGroup) bool {
	groups, isFound := t.groups.Load(node)
	return isFound && new(groups.(groupSet)).hasGroup(group)
}

// recordMisplacedGroups keeps this node's uncopied groups in the site map, for the nodes that restart while it is
// down. To save versions of the map, the recorded set shrinks only once it is empty.
func (c *Coverage) recordMisplacedGroups(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, coverageTimeout)
	defer cancel()
	options, uncopied := &c.service.options, c.selectUncopiedGroups(findMisplacedGroups(c.service.environment))
	switch recorded := decodeGroupSet(options.GetStrayGroups(c.service.self)); {
	case slices.ContainsFunc(uncopied.listGroups(), func(group ids.FileGroup) bool { return !recorded.hasGroup(group) }):
		return options.RecordMisplacedGroups(ctx, uncopied[:])
	case uncopied == groupSet{} && recorded != uncopied:
		return options.RecordMisplacedGroups(ctx, nil)
	default:
		return nil
	}
}

// HasUnreachableMisplacedHolder reports whether a node that had uncopied misplaced files of the group of key is down, or has not
// reported since its return. Searches skip a node that is down, so that it blocks neither a gate nor a catch-up.
func (c *Coverage) HasUnreachableMisplacedHolder(key ids.FileKey) bool {
	view := c.gate.view.Load()
	return slices.ContainsFunc(c.service.options.GetSiteNodes(), func(node ids.NodeID) bool {
		return (!c.service.isUp(node) || !view.hasMisplacedReport[node]) &&
			(c.misplacedReports.hasGroup(node, key.GetGroup()) || new(decodeGroupSet(c.service.options.GetStrayGroups(node))).hasGroup(key.GetGroup()))
	})
}

// planMisplacedReads assigns each read to the nodes that may have misplaced files of its group. These include
// every node that has not reported its misplaced groups to this one since either of them started.
func (c *Coverage) planMisplacedReads(reads []*chunkRead) map[ids.NodeID][]*chunkRead {
	plan, view, files := map[ids.NodeID][]*chunkRead{}, c.gate.view.Load(), c.service.options.GetPlacement()
	unreportedNodes := slices.DeleteFunc(slices.Clone(c.service.options.GetSiteNodes()), func(node ids.NodeID) bool { return view.hasMisplacedReport[node] })
	for _, read := range reads {
		group := read.key.GetGroup()
		for _, node := range view.misplacedHolders[group] {
			plan[node] = append(plan[node], read)
		}
		for _, node := range unreportedNodes {
			if !isMember(&files.Groups[group], node) {
				plan[node] = append(plan[node], read)
			}
		}
	}
	return plan
}

// readMisplacedCopies repeats the reads that no member could serve on the nodes that may have misplaced files of their groups.
func (c *Coverage) readMisplacedCopies(ctx context.Context, channel transport.Channel, reads []*chunkRead) {
	for node, misses := range c.planMisplacedReads(reads) {
		misses = slices.DeleteFunc(misses, func(read *chunkRead) bool { return read.answer.isHeld() })
		if len(misses) == 0 || !c.service.isUp(node) {
			continue
		}
		attempts := make([]*chunkRead, len(misses))
		for index, read := range misses {
			attempts[index] = newChunkRead(read.key, read.index)
		}
		err := c.service.Quorum.readFromNode(ctx, node, channel, attempts)
		hasFound := slices.ContainsFunc(attempts, func(attempt *chunkRead) bool { return attempt.answer.isHeld() })
		for index, attempt := range attempts {
			if err == nil && attempt.answer.isHeld() {
				// The owner of a read ahead may be looking at its address.
				read := misses[index]
				read.answer, read.prefix, read.archiveHint = attempt.answer, knownPrefix{}, nil
				read.setShared(attempt.getShared())
			} else if err != nil || hasFound {
				// A reply that is full leaves out the later reads.
				misses[index].answer = answerUnknown
			}
		}
	}
}

// mayHaveMisplacedCopy reports whether a node that is no member of the file's group may hold it.
func (c *Coverage) mayHaveMisplacedCopy(ctx context.Context, key ids.FileKey) bool {
	read := &chunkRead{key: key, answer: answerAbsent}
	c.readMisplacedCopies(ctx, transport.ChannelBulk, []*chunkRead{read})
	return read.answer != answerAbsent
}
