package blob

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
)

// Equal file sets prove nothing if both sites have lost copies and the last ones are on absent nodes. So a node that
// has lost its file store keeps a durable marker until it has compared with a complete source.
// See journal/bugs/sites-vouch-for-each-other.md.

// siteGaps lists the members of one site whose acknowledged copies cannot be compared.
type siteGaps struct{ absentNodes, storeLossNodes []uint32 }

func findSiteGaps(members []ids.NodeID, reports map[ids.NodeID]*CoverageReport) (gaps siteGaps) {
	for _, node := range members {
		if reports[node].GetToken() == 0 {
			gaps.absentNodes = append(gaps.absentNodes, uint32(node))
		}
		if reports[node].GetHasStoreLoss() {
			gaps.storeLossNodes = append(gaps.storeLossNodes, uint32(node))
		}
	}
	return gaps
}

// invalidateTokens gives token 0 to the nodes with a store loss, and to the absent nodes that may hold the last copies of a file.
func (g siteGaps) invalidateTokens(tokens placement.FileTokens, files *placement.Files) {
	hasAbsentQuorum := func(group placement.FileGroup) bool {
		isPresent := func(node ids.NodeID) bool { return !slices.Contains(g.absentNodes, uint32(node)) }
		return len(slices.DeleteFunc(slices.Clone(group.GetMembers()), isPresent)) >= writeQuorum
	}
	if len(g.storeLossNodes) == 0 && !slices.ContainsFunc(files.Groups, hasAbsentQuorum) {
		return
	}
	for _, node := range slices.Concat(g.absentNodes, g.storeLossNodes) {
		tokens[node] = 0
	}
}

func (g siteGaps) hasAbsentNodeAt(site ids.Site) bool {
	return slices.ContainsFunc(g.absentNodes, func(node uint32) bool { return ids.NodeID(node).GetSite() == site })
}

func mergeNodeLists(left, right []uint32) []uint32 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(left, right))))
}

// loadStoreLoss reads the marker. It removes that of a node to which no file group sends writes, such as a new member.
// The site map can announce moves to a new member before this call, but switches them only after the member has answered.
func (c *Coverage) loadStoreLoss() error {
	s := c.service
	if _, err := s.options.FS.Stat(s.options.StoreLossPath); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	isWritableMember := func(group placement.FileGroup) bool { return slices.Contains(listWritableMembers(&group), s.self) }
	if !slices.ContainsFunc(s.options.GetPlacement().Groups, isWritableMember) {
		return s.options.FS.Remove(s.options.StoreLossPath)
	}
	c.hasStoreLoss.Store(true)
	return nil
}

// RecordOldDisk treats a disk that was restored from an older copy as a lost store.
func (c *Coverage) RecordOldDisk() {
	c.hasStoreLoss.Store(true)
	if err := atomicfile.WriteTo(c.service.options.FS, c.service.options.StoreLossPath, nil, atomicfile.Sync); err != nil {
		slog.Warn("cannot write the marker of a lost file store", "error", err)
	}
}

// refillState is the part of a comparer that ends a store loss.
type refillState struct {
	// hasVerdict is set once the source has been checked. An earlier certificate could make the status in_sync.
	hasVerdict bool
	// isStarted is set while all groups are compared with a complete source, from which absentNodes are missing.
	isStarted   bool
	absentNodes []uint32
	// isGroupPending holds the groups that have not been certified since then.
	isGroupPending [ids.FileGroupCount]bool
}

// runRefillPass is runPass, which also ends a store loss if the same source was complete before and after the comparisons.
func (c *comparer) runRefillPass(ctx context.Context, isRoutineDue bool) (hasWork bool) {
	if !c.Coverage.hasStoreLoss.Load() || c.options.IsPeerSiteGone() {
		return c.runPass(ctx, isRoutineDue)
	}
	c.verifyRefillSource(ctx)
	if !c.refill.hasVerdict || c.runPass(ctx, isRoutineDue) || c.hasPendingGroup() || !c.verifyRefillSource(ctx) {
		return true
	}
	// A marker that survives a crash only repeats the comparison.
	if err := c.options.FS.Remove(c.options.StoreLossPath); err != nil {
		slog.Warn("cannot remove the marker of a lost file store", "error", err)
	}
	c.Coverage.hasStoreLoss.Store(false)
	return false
}

func (c *comparer) hasPendingGroup() bool {
	for group, isPending := range &c.refill.isGroupPending {
		if isPending && isReplica(c.groups.getFileNodes(ids.FileGroup(group)), c.self) {
			return true
		}
	}
	return false
}

// verifyRefillSource reports whether the source is complete and unchanged. A new complete source restarts the refill.
// It is complete if the absent nodes of each site have their files on live nodes of the other.
func (c *comparer) verifyRefillSource(ctx context.Context) bool {
	peer, err := c.Coverage.fetchPeerReport(ctx)
	if err != nil {
		return false
	}
	gaps := findSiteGaps(c.options.GetSiteNodes(), c.Coverage.collectReports(ctx))
	gaps.absentNodes = mergeNodeLists(gaps.absentNodes, peer.AbsentNodes)
	refill := &c.refill
	isComplete := c.view.isExhaustive() && (peer.IsExhaustive || !gaps.hasAbsentNodeAt(c.self.GetSite()))
	refill.hasVerdict = true
	if isComplete && refill.isStarted && slices.Equal(refill.absentNodes, gaps.absentNodes) {
		return true
	}
	refill.isStarted, refill.absentNodes = isComplete, gaps.absentNodes
	for group := range refill.isGroupPending {
		refill.isGroupPending[group] = isComplete
	}
	return false
}
