package blob

import (
	"time"

	"serafin.example/store/internal/base/ids"
)

// A certificate covers only the peer site's live nodes. An exhaustive certificate also covers its absent ones, so only
// that lets the peer site do without them. A replica gets one from a comparison without a sourceGap, or from the replicas
// of its own site while one of theirs is valid. It is never stored and no removal at this site creates one: once a write
// quorum of a group has changed, nothing that happened meanwhile counts. See journal/bugs/sites-vouch-for-each-other.md.

// sourceRetryInterval is the pause between the comparisons of a group that has no exhaustive certificate.
const sourceRetryInterval = time.Second

// sourceGap tells why a comparison may have missed files on the peer site's absent nodes.
type sourceGap uint8

const (
	gapNone sourceGap = iota
	// gapStoreLoss means that one holder of a file may be absent, and the other has lost its store.
	gapStoreLoss
	// gapAbsentQuorum means that all holders of a file may be absent.
	gapAbsentQuorum
)

func (x *GroupDifference) getSourceGap() sourceGap {
	switch {
	case x.AbsentCount >= writeQuorum:
		return gapAbsentQuorum
	case x.AbsentCount > 0 && x.AbsentCount+x.StoreLossCount >= writeQuorum:
		return gapStoreLoss
	default:
		return gapNone
	}
}

func (g *groupComparison) recordGap(difference *GroupDifference) {
	g.gap = max(g.gap, difference.getSourceGap())
}

func (v *coverageView) isExhaustive() bool {
	return len(v.exhaustive.listGroups()) == ids.FileGroupCount
}

// recordCertificates takes the result of a complete comparison that began under view.
func (c *Coverage) recordCertificates(group ids.FileGroup, view *coverageView, gap sourceGap) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.certificates[group], c.sourceGaps[group] = view, gap; gap == gapNone {
		c.setExhaustiveCertificateLocked(group, view)
	}
}

// setExhaustiveCertificateLocked keeps a certificate that is newer than view, since renewals run during a comparison.
func (c *Coverage) setExhaustiveCertificateLocked(group ids.FileGroup, view *coverageView) {
	if previous := c.exhaustiveCertificates[group]; previous == nil || !previous.requestTime.After(view.requestTime) {
		c.exhaustiveCertificates[group] = view
	}
}

func (c *Coverage) getExhaustiveCertificate(group ids.FileGroup) *coverageView {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.exhaustiveCertificates[group]
}

func (c *Coverage) dropCertificates(group ids.FileGroup) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.certificates[group], c.exhaustiveCertificates[group] = nil, nil
}

// needsAbsentPeerNodesLocked reports whether this site is not in sync, because the peer site's absent nodes may have the only
// copies of files. A gapStoreLoss counts only with hasStoreLoss or a lost copy in its group, since the restart of this site is
// otherwise no sign of a loss.
func (c *Coverage) needsAbsentPeerNodesLocked(view *coverageView, hasStoreLoss bool) bool {
	for group, gap := range &c.sourceGaps {
		if c.certificates[group] == nil || view.exhaustive.hasGroup(ids.FileGroup(group)) {
			continue
		}
		if gap == gapAbsentQuorum || gap == gapStoreLoss && (hasStoreLoss || c.service.groups.hasLostCopy(ids.FileGroup(group))) {
			return true
		}
	}
	return false
}
