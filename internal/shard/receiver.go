package shard

import (
	"log/slog"
	"slices"
	"time"

	"serafin.example/store/internal/ids"
)

const (
	// shipmentReplyTimeout is how long a reply waits for the gate. The records themselves wait forever.
	shipmentReplyTimeout = time.Second
	// minThrottledRecords exempts the small shipments with which a detached peer keeps up with its live traffic.
	minThrottledRecords = 4
	// maxQueuedSize bounds the records that wait at the gate or for their commit.
	maxQueuedSize = 2 * maxShippedSize
)

// receiver is the receiving end of the record channel. It checks the files of all queued shipments
// concurrently, and proposes the shipments in order as their files become durable.
type receiver struct {
	// generation rises at each reset, which makes the results of earlier proposals irrelevant.
	generation uint64
	queue      []*queuedShipment
	// The records up to proposedPosition are proposed or applied; those up to acceptedPosition are queued.
	proposedPosition, acceptedPosition uint64
	queuedSize                         int
	waiters                            []shipmentWaiter
}

type queuedShipment struct {
	records    [][]byte
	size       int
	gatedFiles []ids.FileInfo
	// pinEpoch is the cleanup epoch at which gatedFiles were found at this site, or 0.
	pinEpoch   uint64
	isChecking bool
	retryTime  time.Time
}

type shipmentWaiter struct {
	position    uint64
	arrivalTime time.Time
	// earliestReplyTime is how the throttle slows the sender of a backlog.
	earliestReplyTime time.Time
	reply             func(*Reply)
}

func (r *receiver) resetQueue(mirrorPosition uint64) {
	r.generation++
	r.queue, r.queuedSize, r.proposedPosition, r.acceptedPosition = nil, 0, mirrorPosition, mirrorPosition
}

func (l *leader) handleShipment(shipment *Shipment, reply func(*Reply)) {
	r := &l.receiver
	lastPosition := shipment.PreviousPosition + uint64(len(shipment.Records))
	if shipment.PreviousPosition <= r.acceptedPosition && lastPosition > r.acceptedPosition && r.queuedSize < maxQueuedSize {
		if err := l.queueRecords(shipment.Records[r.acceptedPosition-shipment.PreviousPosition:]); err != nil {
			slog.Error("invalid shipment from the peer", "shard", l.machine.options.Shard, "error", err)
			reply(&Reply{IsRefused: true})
			return
		}
	}
	var delay time.Duration
	if l.protocol.IsMirrorOpen && len(shipment.Records) >= minThrottledRecords {
		delay = l.machine.options.Throttle.ReserveRecords(l.now, len(shipment.Records))
	}
	r.waiters = append(r.waiters, shipmentWaiter{lastPosition, l.now, l.now.Add(delay), reply})
}

func (l *leader) queueRecords(records [][]byte) error {
	queued := &queuedShipment{records: records}
	var gated fileSet
	entry := &Entry{}
	for _, record := range records {
		if err := entry.decodeRecord(record); err != nil {
			return err
		}
		if needsGate(entry) {
			gated.addReferences(entry.Files)
		}
		queued.size += len(record)
	}
	queued.gatedFiles = gated.files
	r := &l.receiver
	r.queue, r.queuedSize = append(r.queue, queued), r.queuedSize+queued.size
	r.acceptedPosition += uint64(len(records))
	if !l.protocol.IsSkipping {
		l.checkGate(queued)
	}
	return nil
}

func (l *leader) hasPassedGate(queued *queuedShipment) bool {
	return len(queued.gatedFiles) == 0 || queued.pinEpoch >= l.cleanupEpoch
}

// checkGate has no timeout: an entry let through without its file would leave a record that this site
// cannot serve if the peer is lost.
func (l *leader) checkGate(queued *queuedShipment) {
	if l.hasPassedGate(queued) || queued.isChecking || !l.isDue(queued.retryTime) {
		return
	}
	queued.isChecking = true
	epoch := l.environment.GetPinEpoch()
	// The gated entries of a detached peer precede its outage, so their files are no longer in flight.
	l.environment.EnsureFiles(l.findUnpinnedFiles(queued.gatedFiles, epoch), !l.peer.report.GetIsDetached(), func(err error) {
		queued.isChecking, queued.retryTime = false, l.environment.GetTime().Add(retryDelay)
		if err == nil {
			queued.pinEpoch = epoch
		}
	})
}

// addIngest moves the shipments at the head of the queue into command. It returns nil if none is ready.
func (l *leader) addIngest(command *Command) func(*outcome) {
	r := &l.receiver
	var records [][]byte
	size, isGated := 0, true
	for ; len(r.queue) > 0 && size < maxCommandSize; r.queue = r.queue[1:] {
		queued := r.queue[0]
		if !l.hasPassedGate(queued) {
			if !l.protocol.IsSkipping {
				l.retryGates()
				break
			}
			// Skipped entries need no files. If skipping ends first, the command stops there.
			isGated = false
		}
		records, size = append(records, queued.records...), size+queued.size
	}
	if size == 0 {
		return nil
	}
	command.Ingest = &Ingest{PreviousPosition: r.proposedPosition, Records: records, IsGated: isGated}
	r.proposedPosition += uint64(len(records))
	generation, lastPosition := r.generation, r.proposedPosition
	return func(result *outcome) {
		l.wakeMirrorWatchers(result.mirroredActions)
		switch {
		case generation != r.generation:
		case l.protocol.MirrorPosition < lastPosition:
			r.resetQueue(l.protocol.MirrorPosition)
		default:
			r.queuedSize -= size
		}
	}
}

// retryGates repeats failed checks. While the peer site is gone, no file can arrive.
func (l *leader) retryGates() {
	if head := l.receiver.queue[0]; !head.isChecking && !l.peer.isGone() {
		for _, queued := range l.receiver.queue {
			l.checkGate(queued)
		}
	}
}

// answerShipments replies to the shipments that are ingested, were not accepted, or have waited too long.
func (l *leader) answerShipments() {
	r := &l.receiver
	r.waiters = slices.DeleteFunc(r.waiters, func(waiter shipmentWaiter) bool {
		isDone := waiter.position <= l.protocol.MirrorPosition || waiter.position > r.acceptedPosition ||
			l.isDue(waiter.arrivalTime.Add(shipmentReplyTimeout))
		if isDone = isDone && l.isDue(waiter.earliestReplyTime); isDone {
			waiter.reply(&Reply{AcceptedPosition: r.acceptedPosition, HoldMicroseconds: uint32(l.now.Sub(waiter.arrivalTime).Microseconds())})
		}
		return isDone
	})
}
