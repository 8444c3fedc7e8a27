package rollback

import (
	"cmp"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
)

const (
	// followerCount is the number of nodes of each site that follow a node's counter.
	followerCount = 5
	// The delay after a failed call doubles from publishInterval to maxRetryDelay, or to maxUrgentRetryDelay
	// for the witness and while this node needs the answer.
	maxRetryDelay       = 5 * time.Second
	maxUrgentRetryDelay = 500 * time.Millisecond
)

// link is a node's state about one other process to which it publishes.
type link struct {
	observerReport
	node ids.NodeID
	// sentVersion, sentCounter and relayedVersion describe the last publication, and are 0 if it may be lost.
	sentVersion, sentCounter, relayedVersion uint64
	retryTime, retryDelay                    time.Duration
	// announcement is nil if the other node may have restarted since it sent one.
	announcement *Announcement
}

func (l *link) scheduleRetry(now, maxDelay time.Duration) {
	if l.sentVersion != 0 {
		l.retryDelay = min(max(2*l.retryDelay, publishInterval), maxDelay)
		l.sentVersion, l.relayedVersion, l.retryTime = 0, 0, now+l.retryDelay
	}
}

func (l *link) isDelayed(now time.Duration) bool { return l.sentVersion == 0 && now < l.retryTime }

// recordAnswer keeps a confirmed answer if the witness restarts, so that a verdict does not return to Unknown.
func (l *link) recordAnswer(answer *Answer) {
	l.recordAnnouncement(answer.Announcement)
	if l.answer == nil || !answer.IsUnconfirmed {
		l.answer = answer
	}
}

func (l *link) recordAnnouncement(received *Announcement) {
	if received.GetProcessId() != l.announcement.GetProcessId() || received.GetVersion() > l.announcement.GetVersion() {
		l.announcement = received
	}
}

// linkTable holds the links to each site, in the order of their nodes on the ring.
type linkTable [ids.SiteWitness + 1][]*link

func (t *linkTable) listLinks() []*link { return slices.Concat(t[:]...) }

func (t *linkTable) iterateObserverReports(yield func(ids.NodeID, observerReport) bool) {
	for _, l := range t.listLinks() {
		if !yield(l.node, l.observerReport) {
			return
		}
	}
}

func (t *linkTable) findLink(node ids.NodeID) *link {
	links := t[node.GetSite()]
	if index := slices.IndexFunc(links, func(l *link) bool { return l.node == node }); index >= 0 {
		return links[index]
	}
	return nil
}

// getRetryDelay returns the time until the next retry, or 0 if there is none.
func (t *linkTable) getRetryDelay(now time.Duration) (delay time.Duration) {
	for _, l := range t.listLinks() {
		if l.isDelayed(now) && (delay == 0 || l.retryTime-now < delay) {
			delay = l.retryTime - now
		}
	}
	return delay
}

// setNodes takes the members in ascending order. The rings start where those of package liveness do, so
// the first live follower also receives this node's heartbeats, and can tell its exit from a cut.
func (t *linkTable) setNodes(self ids.NodeID, siteNodes, peerNodes []ids.NodeID) {
	others := slices.DeleteFunc(slices.Clone(siteNodes), func(node ids.NodeID) bool { return node == self })
	firstIndex, _ := slices.BinarySearch(others, self)
	t[self.GetSite()] = t.buildRing(others, firstIndex, len(others))
	t[self.GetSite().GetPeer()] = t.buildRing(peerNodes, firstIndex, min(len(peerNodes), followerCount))
	t[ids.SiteWitness] = t.buildRing([]ids.NodeID{ids.Witness}, 0, 1)
}

func (t *linkTable) buildRing(nodes []ids.NodeID, firstIndex, linkCount int) (ring []*link) {
	for offset := range linkCount {
		node := nodes[(firstIndex+offset)%len(nodes)]
		added := cmp.Or(t.findLink(node), &link{node: node, observerReport: observerReport{isAwaited: true}})
		added.isFollower = offset < followerCount
		ring = append(ring, added)
	}
	return ring
}

// selectRecipients returns the links of one ring on which to publish now.
// A new version goes to all of them. A new counter goes to the first follower and to the one that lags most.
func selectRecipients(ring []*link, version, counter uint64, now time.Duration) (recipients []*link) {
	var lagging []*link
	for _, l := range ring {
		switch {
		case l.isDelayed(now):
		case l.sentVersion != version:
			recipients = append(recipients, l)
		case l.isFollower && l.sentCounter != counter:
			lagging = append(lagging, l)
		}
	}
	if len(lagging) <= 2 {
		return append(recipients, lagging...)
	}
	return append(recipients, lagging[0], slices.MinFunc(lagging[1:], func(x, y *link) int { return cmp.Compare(x.sentCounter, y.sentCounter) }))
}
