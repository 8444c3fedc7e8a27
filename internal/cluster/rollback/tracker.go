package rollback

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/disk/anchor"
	"serafin.example/store/internal/net/transport"
)

// Disk is the disk of this node. multiraft.Host implements it.
type Disk interface {
	// GetDiskCounter returns the disk's identity and the number of its durable writes.
	GetDiskCounter() (storeID, counter uint64)
	GetDiskChanges() <-chan struct{}
	// RaiseDiskCounter starts a write without data.
	RaiseDiskCounter()
}

// Options configures a Tracker.
type Options struct {
	Transport *transport.Transport
	// DB is the DB of the Disk. The Tracker uses the prefix "e/".
	DB *pebble.DB
	// Anchor must stay open until the last write to the Disk.
	Anchor     *anchor.File
	ShardCount int
	// TrustsAnchorAfterReboot is the setting of that name in config.Cluster.
	TrustsAnchorAfterReboot bool
	// OnFatal receives a failed write to DB, and errMemoryRestored.
	OnFatal func(error)
}

// Tracker is a node's part in the exchange of counters. Its methods are safe for concurrent use, and only
// Start and Close block.
type Tracker struct {
	options   Options
	self      ids.NodeID
	processID uint64
	observer  *Observer
	anchor    diskAnchor
	// Both channels have capacity 1.
	wakePublisher, wakeSaver chan struct{}
	stop                     context.CancelFunc
	loops                    sync.WaitGroup

	mutex sync.Mutex
	// disk is nil before Start.
	disk             Disk
	history          *History
	isHistoryUnsaved bool
	links            linkTable
	markers          sentMarkers
	verdict          Verdict
	isProvenBySite   bool
	// mayLackLastWrites and awaitsWitness are the fields of those names in this node's Announcement.
	mayLackLastWrites, awaitsWitness bool
	// wasStartProven is the result of wasStartProvenLocked when the disk was checked.
	wasStartProven bool
	// uncomparedHistory is the history from before a check that preceded any verdict. It is nil once it has one.
	uncomparedHistory *History
	// isMemoryRestored means that an observer has seen writes that follow the state of this running process.
	isMemoryRestored bool
	// version rises with each change, other than of the counter, that all links must receive.
	version     uint64
	subscribers syncutil.Subscribers
}

// Open starts to answer the publications of other nodes. SetNodes and Start must follow.
func Open(options Options) (*Tracker, error) {
	observer, err := loadObserver(options.DB)
	if err != nil {
		return nil, err
	}
	history, err := loadHistory(options.DB)
	if err != nil {
		return nil, err
	}
	t := &Tracker{
		options: options, self: options.Transport.GetSelf(), processID: rand.Uint64(), observer: observer, history: history, markers: sentMarkers{},
		wakePublisher: make(chan struct{}, 1), wakeSaver: make(chan struct{}, 1),
		anchor: diskAnchor{file: anchor.NewStampedFile(options.Anchor, getShardRecordIndex(0)+options.ShardCount, history.IsAnchorStamped, options.TrustsAnchorAfterReboot)},
	}
	t.anchor.shards = make([]shardRecord, options.ShardCount)
	options.Transport.MarkRecoveryMethod(methodPublish)
	options.Transport.SetEventObserver(t.handleEvent)
	observer.servePublications(options.Transport, t.completeAnswer)
	return t, nil
}

// SetNodes replaces the members of this site and of the peer site, each in ascending order.
func (t *Tracker) SetNodes(siteNodes, peerNodes []ids.NodeID) {
	t.updateState(func() { t.links.setNodes(t.self, siteNodes, peerNodes) })
	syncutil.Notify(t.wakePublisher)
}

// ListSiteNodes returns this node and the other siteNodes of the last SetNodes.
func (t *Tracker) ListSiteNodes() []ids.NodeID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	nodes := []ids.NodeID{t.self}
	for _, member := range t.links[t.self.GetSite()] {
		nodes = append(nodes, member.node)
	}
	return nodes
}

// Start stores the counter by which this run is judged, and begins to publish. It must precede any write to disk.
func (t *Tracker) Start(disk Disk) error {
	t.updateState(func() {
		t.disk = disk
		t.startRunLocked()
		_, counter := disk.GetDiskCounter()
		t.anchor.compareDisk(t.history, counter, t.options.ShardCount)
	})
	if err := t.saveHistory(); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	t.stop = stop
	t.loops.Go(func() { t.runPublisher(ctx) })
	t.loops.Go(func() { t.runSaver(ctx) })
	t.loops.Go(func() { t.runIdleWriter(ctx) })
	return nil
}

// Close publishes the final counter. It must follow the last write to the Disk, and precede the closing
// of the DB and the transport.
func (t *Tracker) Close() {
	if t.stop != nil {
		t.stop()
		t.loops.Wait()
	}
}

// GetVerdict returns the verdict on the current run of a node of this site. That of another node is Unknown
// while the node is disconnected, and for a moment after it has opened a Raft connection.
func (t *Tracker) GetVerdict(node ids.NodeID) Verdict {
	verdict, _ := t.GetDiskEvidence(node)
	return verdict
}

// GetDiskEvidence returns the result of GetVerdict, and whether the node's whole machine may have been restored from
// a copy that lacks only writes which no observer has seen. A power loss leaves the same evidence.
func (t *Tracker) GetDiskEvidence(node ids.NodeID) (verdict Verdict, mayLackLastWrites bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if node == t.self && !t.isDiskReplacedLocked() {
		return t.verdict, t.mayLackLastWrites
	}
	if found := t.links.findLink(node); found != nil && found.announcement.GetVerdict() <= uint32(Current) {
		return Verdict(found.announcement.GetVerdict()), found.announcement.GetMayLackLastWrites()
	}
	return Unknown, false
}

// MayBeRestored gives Announcement.MayBeRestored of a node of this site.
func (t *Tracker) MayBeRestored(node ids.NodeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if node == t.self {
		return t.mayBeRestoredLocked()
	}
	found := t.links.findLink(node)
	return found == nil || found.announcement == nil || found.announcement.MayBeRestored
}

// AwaitsWitness gives Announcement.AwaitsWitness of a node of this site.
func (t *Tracker) AwaitsWitness(node ids.NodeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if node == t.self {
		return t.awaitsWitness
	}
	found := t.links.findLink(node)
	return found == nil || found.announcement == nil || found.announcement.AwaitsWitness
}

// WasStoppedGracefully gives Announcement.WasStoppedGracefully of a node of this site.
func (t *Tracker) WasStoppedGracefully(node ids.NodeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if node == t.self {
		return t.getAnnouncementLocked().WasStoppedGracefully
	}
	found := t.links.findLink(node)
	return found != nil && found.announcement.GetWasStoppedGracefully()
}

func (t *Tracker) hasWitnessAnsweredLocked() bool {
	witness := t.links.findLink(ids.Witness)
	return witness != nil && witness.answer != nil
}

func (t *Tracker) mayBeRestoredLocked() bool { return t.mayHistoryBeRestored(t.history) }

// mayHistoryBeRestored is false for a disk of release 0.1, which has no anchor. By migrating it, the operator has stated that it is the newest.
func (t *Tracker) mayHistoryBeRestored(history *History) bool {
	return !history.isChecked() && !history.isOfFirstRelease() && t.anchor.file.MayBeRestored()
}

// IsConnected reports whether node is this one, or another of its site that has announced a verdict in its current run.
func (t *Tracker) IsConnected(node ids.NodeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.links.findLink(node)
	return node == t.self || found != nil && found.announcement != nil
}

// IsProvenBySite reports whether a majority of the site, without this node, has been running since before
// this node stopped, the node was heard until then, and nobody has seen a higher counter.
func (t *Tracker) IsProvenBySite() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isProvenBySite && !t.isDiskReplacedLocked()
}

// FindPreviousRun reports whether another process has seen this node write to another disk. The Disk must have no writes yet.
func (t *Tracker) FindPreviousRun() (isFound, hasWitnessAnswered bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.anchor.hasPreviousRun, t.hasWitnessAnsweredLocked()
}

// IsOldCopy reports whether this run has been Behind another copy of its own disk. A disk that was only unmounted is not.
func (t *Tracker) IsOldCopy() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.history.IsOldCopy
}

// MarkChecked declares that all replicas on this disk are up to date. The verdict becomes Current, and the
// next start is judged by the counter that it finds.
func (t *Tracker) MarkChecked() {
	t.updateState(func() {
		if t.disk != nil && !t.history.isChecked() {
			if t.wasStartProven = t.wasStartProvenLocked(); t.verdict == Unknown {
				t.uncomparedHistory = proto.CloneOf(t.history)
			}
			t.history.markChecked()
			t.anchor.file.StartStamping()
			t.markHistoryChangedLocked()
		}
	})
}

// SetWitnessSilent stores whether the witness has stopped answering this node. A copy of the disk that is
// taken while isSilent is true gets no more than Stale from the witness, unless that has heard the run end.
func (t *Tracker) SetWitnessSilent(isSilent bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.disk != nil && t.history.IsWitnessSilent != isSilent {
		t.history.IsWitnessSilent, t.isHistoryUnsaved = isSilent, true
		syncutil.Notify(t.wakePublisher)
	}
}

// Subscribe registers a function that is called after any change of GetVerdict or IsProvenBySite. It must not
// block, and may run concurrently with itself or inside MarkChecked.
func (t *Tracker) Subscribe(onChange func()) { t.subscribers.AddSubscriber(onChange) }

// isDiskReplacedLocked reports whether the Disk has been reset since the history was last updated.
func (t *Tracker) isDiskReplacedLocked() bool {
	if t.disk == nil {
		return false
	}
	storeID, _ := t.disk.GetDiskCounter()
	return storeID != t.history.StoreId
}

func (t *Tracker) startRunLocked() {
	storeID, counter := t.disk.GetDiskCounter()
	t.history = startRun(t.history, storeID, counter, uint64(max(time.Now().UnixMicro(), 0)))
	t.history.IsAnchorStamped, t.uncomparedHistory = true, nil
	for _, l := range t.links.listLinks() {
		l.answer, l.isAwaited, l.retryTime = nil, true, 0
	}
	t.markHistoryChangedLocked()
}

func (t *Tracker) markHistoryChangedLocked() {
	t.isHistoryUnsaved = true
	t.version++
	syncutil.Notify(t.wakePublisher)
}

// updateState applies an event and derives this node's verdict.
func (t *Tracker) updateState(applyEvent func()) {
	t.mutex.Lock()
	isReplaced := t.isDiskReplacedLocked()
	if isReplaced {
		t.startRunLocked()
	}
	applyEvent()
	hasChanged := t.disk != nil && t.updateVerdictLocked()
	t.mutex.Unlock()
	if hasChanged || isReplaced {
		t.subscribers.NotifySubscribers()
	}
}

func (t *Tracker) updateVerdictLocked() (hasChanged bool) {
	t.judgeUncomparedHistoryLocked()
	verdict, isProvenBySite := decideVerdict(t.history, t.self.GetSite(), t.links.iterateObserverReports)
	if _, counter := t.disk.GetDiskCounter(); counter == 0 && t.anchor.isDiskAbsent {
		verdict = Behind
	}
	mayLackLastWrites := t.mayBeRestoredLocked() && !hasFinalCounters(t.history, t.links.iterateObserverReports)
	awaitsWitness := t.mayBeRestoredLocked() && !t.hasWitnessAnsweredLocked()
	if verdict == t.verdict && awaitsWitness == t.awaitsWitness && isProvenBySite == t.isProvenBySite && mayLackLastWrites == t.mayLackLastWrites {
		return false
	}
	level := slog.LevelInfo
	if verdict == Behind {
		t.anchor.recordLostDisk(continuityOldCopy)
		level = slog.LevelError
	}
	slog.Log(context.Background(), level, "verdict on this node's disk changed",
		"verdict", verdict.String(), "is_proven_by_site", isProvenBySite, "is_checked", t.history.isChecked(), "may_lack_last_writes", mayLackLastWrites)
	t.verdict, t.isProvenBySite, t.mayLackLastWrites, t.awaitsWitness = verdict, isProvenBySite, mayLackLastWrites, awaitsWitness
	t.version++
	syncutil.Notify(t.wakePublisher)
	return true
}

// updateLink applies an event to the link to node, if there is one.
func (t *Tracker) updateLink(node ids.NodeID, applyEvent func(*link)) {
	hasChanged := false
	t.updateState(func() {
		if found := t.links.findLink(node); found != nil {
			previous := found.announcement.GetVerdict()
			applyEvent(found)
			hasChanged = found.announcement.GetVerdict() != previous
		}
	})
	if hasChanged && node.GetSite() == t.self.GetSite() {
		t.subscribers.NotifySubscribers()
	}
}

func (t *Tracker) getAnnouncementLocked() *Announcement {
	return &Announcement{
		ProcessId: t.processID, Version: t.version, Verdict: uint32(t.verdict), LostDetachNumbers: t.anchor.lostDetachNumbers, MayLackLastWrites: t.mayLackLastWrites,
		MayBeRestored: t.mayBeRestoredLocked(), AwaitsWitness: t.awaitsWitness, WasStoppedGracefully: t.history.wasStoppedGracefully() && !t.mayBeRestoredLocked(),
	}
}

func (t *Tracker) completeAnswer(from ids.NodeID, publication *Publication, answer *Answer) {
	t.updateLink(from, func(l *link) {
		l.recordAnnouncement(publication.Announcement)
		answer.Announcement = t.getAnnouncementLocked()
		if l.sentVersion == 0 {
			l.retryTime, l.retryDelay = 0, 0
			syncutil.Notify(t.wakePublisher)
		}
	})
	syncutil.Notify(t.wakeSaver)
}

func (t *Tracker) handleEvent(node ids.NodeID, event transport.Event) {
	t.observer.handleEvent(node, event)
	t.updateLink(node, func(l *link) {
		l.announcement = nil
		t.scheduleRetryLocked(l)
		if event == transport.EventRaftAccepted {
			l.retryTime = 0
		}
	})
}

func (t *Tracker) scheduleRetryLocked(l *link) {
	maxDelay := maxRetryDelay
	// The witness never calls, so only a retry finds it after its restart.
	if l.node == ids.Witness || l.isFollower && !t.history.isChecked() {
		maxDelay = maxUrgentRetryDelay
	}
	l.scheduleRetry(clock.ReadClock(), maxDelay)
	syncutil.Notify(t.wakePublisher)
}
