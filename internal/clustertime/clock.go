// Package clustertime provides a time of day that no single wall clock can falsify.
//
// A node periodically reads the wall clocks of three nodes of each site and of the witness. It takes their
// median, and advances it with the clocks that cannot be set. journal/clocks.md gives the reasons.
package clustertime

import (
	"context"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/clusterversion"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/monotime"
	"serafin.example/store/internal/transport"
	"serafin.example/store/internal/wakeup"
)

// methodReadClock returns the wall clock, and then the agreed time if there is one, in Unix nanoseconds.
const methodReadClock = transport.MethodBaseClusterTime

const (
	clocksPerSite = 3
	roundTimeout  = 400 * time.Millisecond
	roundInterval = 5 * time.Second
	// retryInterval applies while there is no agreed time, and skewedInterval while the wall clock differs from it.
	retryInterval  = 50 * time.Millisecond
	skewedInterval = 500 * time.Millisecond
	timeSize       = 8
)

// Options configures a Clock.
type Options struct {
	Transport *transport.Transport
	GetNodes  func(ids.Site) []ids.NodeID
	IsUp      func(ids.NodeID) bool
}

// Clock holds one node's agreed time. It is safe for concurrent use.
type Clock struct {
	options    Options
	latest     atomic.Pointer[estimate]
	onStep     atomic.Pointer[func()]
	wakeSignal chan struct{}
	// doubtCount counts the calls of DoubtTime, and settledDoubtCount those that preceded the latest round.
	doubtCount, settledDoubtCount atomic.Uint64
	// firstRoundEnded is closed after the first round, whatever its result.
	firstRoundEnded chan struct{}
}

// New returns a Clock that has no agreed time until RunRounds has found one.
func New(options Options) *Clock {
	c := &Clock{options: options, wakeSignal: make(chan struct{}, 1), firstRoundEnded: make(chan struct{})}
	options.Transport.Handle(methodReadClock, transport.ScopeCluster, func(request *transport.Request) {
		now := monotime.ReadClocks()
		reply := binary.BigEndian.AppendUint64(nil, uint64(now.Wall))
		if latest := c.latest.Load(); latest != nil {
			reply = binary.BigEndian.AppendUint64(reply, uint64(latest.getTime(now)))
		}
		request.Reply(reply)
	})
	return c
}

// ServeWallClock lets the nodes read the clock of a process that needs no agreed time itself.
func ServeWallClock(network *transport.Transport) { New(Options{Transport: network}) }

// ReadTime returns the agreed time, without a monotonic reading. If isCertain is false, the time is only the best
// guess, on which nothing irreversible may be based. That usually lasts for one round trip.
func (c *Clock) ReadTime() (agreed time.Time, isCertain bool) {
	isDoubted := c.settledDoubtCount.Load() < c.doubtCount.Load()
	latest, now := c.latest.Load(), monotime.ReadClocks()
	if latest == nil {
		return time.Unix(0, int64(now.Wall)), false
	}
	if latest.isWallClockRight() && latest.getWallStep(now).Abs() > tolerance {
		c.RequestRound()
	}
	return time.Unix(0, int64(latest.getTime(now))), !isDoubted && !latest.mayBeBehind(now)
}

// GuessTime is ReadTime for a caller that cannot wait.
func (c *Clock) GuessTime() time.Time {
	guess, _ := c.ReadTime()
	return guess
}

// RequestRound makes the clock compare itself with the others now. It does not block.
func (c *Clock) RequestRound() { wakeup.Notify(c.wakeSignal) }

// DoubtTime makes the time uncertain until a new round has ended. It is for a node whose clocks may all have stopped.
func (c *Clock) DoubtTime() {
	c.doubtCount.Add(1)
	c.RequestRound()
}

// SetStepObserver registers a function that is called when a round has set the agreed time forward or back.
func (c *Clock) SetStepObserver(onStep func()) { c.onStep.Store(&onStep) }

// WaitForFirstRound returns at most roundTimeout after RunRounds was called.
func (c *Clock) WaitForFirstRound() { <-c.firstRoundEnded }

// RunRounds keeps the agreed time current until ctx ends. It may be called once.
func (c *Clock) RunRounds(ctx context.Context) {
	interval := c.runRound()
	close(c.firstRoundEnded)
	for ; ; interval = c.runRound() {
		select {
		case <-ctx.Done():
			return
		case <-c.wakeSignal:
		case <-time.After(interval):
		}
	}
}

// runRound returns the time until the next round.
func (c *Clock) runRound() time.Duration {
	doubtCount, previous, start := c.doubtCount.Load(), c.latest.Load(), monotime.ReadClocks()
	agreed, isDecided := c.readClocks(start, previous).chooseTime()
	if !isDecided {
		if c.options.Transport.GetClusterVersion().IsActive(clusterversion.Recovery) {
			return retryInterval
		}
		agreed = start.Wall // The other programs may be too old to answer.
	}
	latest := &estimate{start, agreed}
	c.latest.Store(latest)
	c.settledDoubtCount.Store(doubtCount)
	if onStep := c.onStep.Load(); onStep != nil && previous != nil && (previous.getTime(start)-agreed).Abs() > tolerance {
		(*onStep)()
	}
	if latest.isWallClockRight() {
		return roundInterval
	}
	if previous == nil || previous.isWallClockRight() {
		slog.Warn("the wall clock differs from the other clocks, so this node uses their time", "difference", start.Wall-agreed)
	}
	return skewedInterval
}

// readClocks returns once all sources have answered or timed out, or a majority agrees with this process's clock.
func (c *Clock) readClocks(start monotime.Reading, previous *estimate) *round {
	result := &round{clocks: []sample{newExactSample(start.Wall)}}
	if previous != nil {
		result.estimates = []sample{newExactSample(previous.getTime(start))}
	}
	sources := c.selectSources()
	replies := make(chan []sample, len(sources))
	for _, source := range sources {
		c.options.Transport.StartCall(source, transport.ChannelControl, methodReadClock, roundTimeout, func(reply []byte, _ error) {
			replies <- decodeSamples(reply, monotime.ReadClocks().GetSteadyElapsed(start))
		})
	}
	for range sources {
		if samples := <-replies; len(samples) > 0 {
			result.clocks, result.estimates = append(result.clocks, samples[0]), append(result.estimates, samples[1:]...)
		}
		if len(result.clocks) > 2 && countAgreeing(result.clocks, start.Wall) > (len(sources)+1)/2 {
			break
		}
	}
	return result
}

// decodeSamples takes a reply that has arrived elapsed after the start of the round. A failed call has an empty one.
func decodeSamples(reply []byte, elapsed time.Duration) (samples []sample) {
	for ; len(reply) >= timeSize; reply = reply[timeSize:] {
		value := max(time.Duration(binary.BigEndian.Uint64(reply)), 0)
		samples = append(samples, sample{value - elapsed, value})
	}
	return samples
}

// selectSources gives both sites the same weight, so that the witness outvotes a site whose time server is wrong.
func (c *Clock) selectSources() []ids.NodeID {
	self := c.options.Transport.GetSelf()
	upNodes, downNodes := c.shuffleOtherNodes(self.GetSite())
	// A node that is starting counts as down, but answers.
	siteNodes := slices.Concat(upNodes, downNodes)
	peerNodes, _ := c.shuffleOtherNodes(self.GetSite().GetPeer())
	return slices.Concat(siteNodes[:min(len(siteNodes), clocksPerSite-1)], peerNodes[:min(len(peerNodes), clocksPerSite)], []ids.NodeID{ids.Witness})
}

func (c *Clock) shuffleOtherNodes(site ids.Site) (upNodes, downNodes []ids.NodeID) {
	nodes := c.options.GetNodes(site)
	for _, index := range rand.Perm(len(nodes)) {
		switch node := nodes[index]; {
		case node == c.options.Transport.GetSelf():
		case c.options.IsUp(node):
			upNodes = append(upNodes, node)
		default:
			downNodes = append(downNodes, node)
		}
	}
	return upNodes, downNodes
}
