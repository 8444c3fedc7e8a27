package simulation

import (
	"errors"
	"time"

	"serafin.example/store/internal/records/shard"
)

const (
	linkDelay       = 15 * time.Millisecond
	maxMessageDelay = 4 * time.Second
	// routingRetryDelay separates the attempts to find a leader.
	routingRetryDelay = 30 * time.Millisecond
)

var (
	errNotSent    = errors.New("no leader accepted the call")
	errCallFailed = errors.New("the call failed and may still take effect")
)

// sendMessage runs deliver after a delay, never, or twice if canRepeat is set.
func (w *world) sendMessage(baseDelay time.Duration, canRepeat bool, deliver func()) {
	delay := baseDelay + w.drawDuration(10*time.Microsecond, time.Millisecond)
	if w.isFaultPhase() {
		if canRepeat && w.drawBool(w.profile.repeatRate) {
			w.schedule(w.drawDuration(baseDelay, maxMessageDelay), deliver)
		}
		if w.drawBool(w.profile.lossRate) {
			return
		}
		if w.drawBool(w.profile.delayRate) {
			delay = w.drawDuration(baseDelay, maxMessageDelay)
		}
	}
	w.schedule(delay, deliver)
}

// sendBetween sends a message inside a site or over the link. Only the link repeats messages, and
// no message inside a site outlives a stop of the site.
func (w *world) sendBetween(from, to *site, deliver func()) {
	if from == to {
		stopCount := from.stopCount
		w.sendMessage(100*time.Microsecond, false, func() {
			if from.stopCount == stopCount {
				deliver()
			}
		})
	} else if w.now >= from.cutEndTime {
		w.sendMessage(linkDelay, true, deliver)
	}
}

// pendingCall is a call to the leader of a group, with the routing of package shardhost.
type pendingCall struct {
	*world
	from, to *site
	call     *shard.Call
	// stopCount is that of the caller's site at the start of the call.
	stopCount int
	// observeReply, if not nil, runs when the leader replies.
	observeReply func(*shard.Reply)
	done         func(*shard.Reply, error)

	isFinished, isUnrouted bool
	deliveryCount          int
}

func (w *world) startCall(from, to *site, call *shard.Call, timeout time.Duration, observeReply func(*shard.Reply), done func(*shard.Reply, error)) {
	c := &pendingCall{world: w, from: from, to: to, call: cloneMessage(call), stopCount: from.stopCount, observeReply: observeReply, done: done}
	if w.isFaultPhase() && w.drawBool(w.profile.lossRate) {
		// The failure detector or a broken connection ends the call, which the target may still serve.
		timeout = min(timeout, w.drawDuration(time.Millisecond, 300*time.Millisecond))
	}
	w.schedule(timeout, func() {
		if c.isUnrouted && c.deliveryCount == 0 && from == to {
			c.finishCall(nil, errNotSent)
		}
		c.finishCall(nil, errCallFailed)
	})
	if from.dropsCall == nil || !from.dropsCall(call) {
		w.sendBetween(from, to, c.routeCall)
	}
}

func (c *pendingCall) finishCall(reply *shard.Reply, err error) {
	if !c.isFinished {
		c.isFinished = true
		c.done(reply, err)
	}
}

func (c *pendingCall) retryRouting() {
	c.isUnrouted = true
	c.schedule(routingRetryDelay, func() {
		if !c.isFinished && c.from.stopCount == c.stopCount {
			c.isUnrouted = false
			c.sendBetween(c.from, c.to, c.routeCall)
		}
	})
}

func (c *pendingCall) routeCall() {
	target := c.to.group.findLeader()
	if target == nil {
		c.retryRouting()
		return
	}
	target.postTask(func() {
		if target.replica.IsLeader() {
			c.serveCall(target)
		} else {
			c.retryRouting()
		}
	})
}

func (c *pendingCall) serveCall(target *process) {
	if c.deliveryCount++; c.deliveryCount == 2 {
		c.coverage["repeated call"]++
		c.oracle.recordRepeatedCall(c.call)
	}
	if !target.isCurrentLeader() {
		c.coverage["call to a deposed leader"]++
	}
	isFromPeer, isAnswered, arrivalTime := c.from != c.to, false, c.now
	c.writeTrace("%s <- %s: %v", target, c.from.id, callDescription{c.call})
	if isFromPeer {
		target.observePeerMessage(c.call.Report, c.call.Comparison)
	}
	target.replica.HandleCall(cloneMessage(c.call), isFromPeer, func(reply *shard.Reply) {
		if isAnswered {
			c.failCheck("one reply", "%s replies twice to %v", target, callDescription{c.call})
		}
		if isAnswered = true; target.isDead {
			return
		}
		target.checkSingleSiteReceipts(reply, arrivalTime)
		reply = cloneMessage(reply)
		c.writeTrace("%s -> %s: %v", target, c.from.id, replyDescription{reply})
		if c.observeReply != nil {
			c.observeReply(reply)
		}
		c.sendBetween(c.to, c.from, func() { c.finishCall(reply, nil) })
	})
}
