package witness

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
)

var (
	nodesA   = []ids.NodeID{a1, a2, ids.NewNodeID(siteA, 3)}
	nodesB   = []ids.NodeID{b1, ids.NewNodeID(siteB, 2), ids.NewNodeID(siteB, 3)}
	allNodes = slices.Concat(nodesA, nodesB)
)

func runTicks(a *arbiter, tickCount int, heard ...ids.NodeID) {
	for range tickCount {
		for _, node := range heard {
			a.handleHeartbeat(node, &HeartbeatRequest{})
		}
		a.advanceTick()
	}
}

func TestSiteIsGoneWhenMostNodesAreSilent(t *testing.T) {
	a := &arbiter{ledger: newRecoveredLedger(), presence: newPresence(allNodes)}
	runTicks(a, 1, allNodes...)
	runTicks(a, 100, a1, a2, nodesB[0], nodesB[1])
	runTicks(a, silenceTicks-2, a1, a2, b1)
	require.False(t, a.presence.isGone(siteB))
	runTicks(a, 1, a1, a2, b1, ids.NewNodeID(siteB, 9))
	require.True(t, a.presence.isGone(siteB))
	require.False(t, a.presence.isGone(siteA))
	a.handleHeartbeat(nodesB[2], &HeartbeatRequest{})
	require.False(t, a.presence.isGone(siteB))
}

func TestReplyTellsWhetherPeerSiteIsHeard(t *testing.T) {
	a := &arbiter{ledger: newRecoveredLedger(), presence: newPresence(allNodes)}
	runTicks(a, 1, allNodes...)
	require.True(t, a.handleHeartbeat(a1, &HeartbeatRequest{}).IsPeerSiteHeard)
	runTicks(a, silenceTicks, a1, a2, b1)
	require.False(t, a.handleHeartbeat(a1, &HeartbeatRequest{}).IsPeerSiteHeard)
	require.True(t, a.handleHeartbeat(b1, &HeartbeatRequest{}).IsPeerSiteHeard)
}

func TestOwnStartOrIsolationIsNoEvidence(t *testing.T) {
	a := &arbiter{ledger: newRecoveredLedger(), presence: newPresence(allNodes)}
	for range 2 {
		runTicks(a, reconnectTicks-1, nodesA...)
		require.False(t, a.presence.isGone(siteB))
		runTicks(a, 1, nodesA...)
		require.True(t, a.presence.isGone(siteB))
		runTicks(a, 100)
	}
}

func TestConfirmationWaitsForCountersOfBothSites(t *testing.T) {
	a := &arbiter{ledger: NewLedger(2, 9, newRecoveredLedger().GetState()), presence: newPresence(allNodes)}
	answerQuery(a.ledger, siteA, 1)
	runTicks(a, 100)
	runTicks(a, reconnectTicks-1, a1)
	require.Equal(t, failover.TrustDisk, a.confirmDisk(), "other nodes may still reconnect")
	require.False(t, a.presence.exchangePresence(siteA, FenceUnchanged).IsSettled)
	runTicks(a, 100, a1)
	require.True(t, a.presence.exchangePresence(siteA, FenceUnchanged).IsSettled)
	require.Equal(t, failover.TrustDisk, a.ledger.GetTrust(), "an early confirmation has no effect")
	require.Equal(t, failover.TrustConfirmed, a.confirmDisk())
	require.True(t, a.ledger.IsRecovering(siteA), "only a minority of site a was heard")
	runTicks(a, reconnectTicks-1, a1, a2)
	require.True(t, a.ledger.IsRecovering(siteA), "site b may still reconnect")
	runTicks(a, 1, a1, a2)
	require.False(t, a.ledger.IsRecovering(siteA))
}

func TestOnlyOneSiteCanClaimAFence(t *testing.T) {
	a := &arbiter{ledger: newRecoveredLedger(), presence: newPresence(allNodes)}
	require.False(t, a.presence.exchangePresence(siteA, FenceClaimed).IsFenced)
	for range 2 * fenceClaimTicks {
		require.True(t, a.presence.exchangePresence(siteB, FenceClaimed).IsFenced)
		require.False(t, a.presence.exchangePresence(siteA, fenceInForce).IsFenced)
		runTicks(a, 1, nodesB...)
	}
	require.True(t, a.presence.isGone(siteA))
	runTicks(a, silenceTicks, allNodes...)
	require.False(t, a.presence.exchangePresence(siteB, FenceClaimed).IsFenced)
}

// simulatedSite is one shard of a site, reduced to the numbers that the witness sees.
type simulatedSite struct {
	detachNumber, closed, seenCounter, committedCounter uint64
	isDetached, isSilent                                bool
	grant                                               failover.GrantKind
	answer                                              *HeartbeatRequest
}

// witnessSimulation loses, delays, repeats and reorders messages, and restarts, wipes and rolls back the witness.
type witnessSimulation struct {
	random     *rand.Rand
	sites      [2]simulatedSite
	arbiter    *arbiter
	backups    []*LedgerState
	deliveries []func()
	// pendingReplies are lost at a restart, as connections are.
	pendingReplies []func()
	// isRollbackHidden is true while the counters may not reveal that the disk is old. hiddenBackups were taken then.
	isRollbackHidden bool
	hiddenBackups    []*LedgerState
	runCount         uint64
	grantCounts      [failover.GrantTakeover + 1]int
}

func (s *witnessSimulation) restartWitness(saved *LedgerState) {
	s.arbiter = &arbiter{ledger: NewLedger(1, s.random.Uint64(), saved), presence: newPresence([]ids.NodeID{a1, b1})}
	s.runCount++
	s.arbiter.ledger.RaiseCounter(s.runCount << 32)
	s.deliveries, s.pendingReplies = nil, nil
}

// rollBackWitness picks any backup. The operator confirms it by mistake if both sites have seen a later counter.
func (s *witnessSimulation) rollBackWitness() {
	backup := s.backups[s.random.IntN(len(s.backups))]
	s.restartWitness(backup)
	s.isRollbackHidden = backup.Counter >= min(s.sites[0].seenCounter, s.sites[1].seenCounter) || slices.Contains(s.hiddenBackups, backup)
}

func (s *witnessSimulation) backUpWitness() {
	s.backups = append(s.backups, s.arbiter.ledger.GetState())
	if s.isRollbackHidden {
		s.hiddenBackups = append(s.hiddenBackups, s.backups[len(s.backups)-1])
	}
}

func (s *witnessSimulation) advanceTick() {
	s.arbiter.advanceTick()
	if s.isRollbackHidden = s.isRollbackHidden && s.arbiter.ledger.GetTrust() != failover.TrustConfirmed; !s.isRollbackHidden {
		s.arbiter.confirmDisk()
	}
}

func (s *witnessSimulation) sendHeartbeat(site ids.Site) {
	self := &s.sites[site]
	request := &HeartbeatRequest{SeenCounter: self.seenCounter, QueryNonce: self.answer.GetQueryNonce(), Answers: self.answer.GetAnswers()}
	if self.isDetached {
		request.Requests = []*ShardRequest{{DetachNumber: self.detachNumber, Closed: self.closed, WantsTakeover: true}}
	}
	s.deliveries = append(s.deliveries, func() {
		reply := s.arbiter.handleHeartbeat(ids.NewNodeID(site, 1), request)
		s.pendingReplies = append(s.pendingReplies, func() { s.receiveReply(self, reply) })
	})
}

func (s *witnessSimulation) receiveReply(self *simulatedSite, reply *HeartbeatReply) {
	self.seenCounter = max(self.seenCounter, reply.Counter)
	if len(reply.QueriedShards) > 0 {
		self.answer = &HeartbeatRequest{QueryNonce: reply.QueryNonce, Answers: []*QueryAnswer{{DetachNumber: self.detachNumber, WitnessCounter: self.committedCounter}}}
	}
	for _, grant := range reply.Grants {
		if kind := failover.GrantKind(grant.Kind); self.isDetached && grant.DetachNumber == self.detachNumber && kind > self.grant {
			self.grant, self.committedCounter = kind, max(self.committedCounter, grant.WitnessCounter)
			s.grantCounts[kind]++
		}
	}
}

// deliverOne prefers recent messages and keeps each for a later repeat.
func (s *witnessSimulation) deliverOne(messages []func()) {
	if len(messages) > 0 {
		messages[len(messages)-1-min(int(s.random.ExpFloat64()*2), len(messages)-1)]()
	}
}

func (s *witnessSimulation) advanceStep() {
	site := ids.Site(s.random.IntN(2))
	self, peer := &s.sites[site], &s.sites[site.GetPeer()]
	switch draw := s.random.IntN(1000); {
	case draw < 200 && !self.isSilent:
		s.sendHeartbeat(site)
	case draw < 450:
		s.deliverOne(s.deliveries)
	case draw < 700:
		s.deliverOne(s.pendingReplies)
	case draw < 950:
		s.advanceTick()
	case draw < 975 && !self.isDetached:
		self.detachNumber, self.isDetached = self.detachNumber+1, true
	case draw < 982 && self.isDetached:
		self.isDetached, self.grant, peer.closed = false, failover.GrantNone, self.detachNumber
	case draw >= 982 && draw < 990:
		self.isSilent = !self.isSilent
	case draw >= 990 && draw < 994:
		s.backUpWitness()
	case draw == 995 || draw == 996:
		s.restartWitness(s.arbiter.ledger.GetState())
	case draw == 997:
		s.restartWitness(nil)
	case draw >= 998 && len(s.backups) > 0:
		s.rollBackWitness()
	}
}

func TestTakeoverExcludesEveryGrantOfPeer(t *testing.T) {
	takeoverCount := 0
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			s := &witnessSimulation{random: rand.New(rand.NewPCG(seed, 0))}
			s.restartWitness(nil)
			for step := range 10_000 {
				s.advanceStep()
				if grantA, grantB := s.sites[0].grant, s.sites[1].grant; max(grantA, grantB) == failover.GrantTakeover && min(grantA, grantB) != failover.GrantNone {
					t.Fatalf("step %d: site a holds grant kind %d and site b kind %d", step, grantA, grantB)
				}
			}
			takeoverCount += s.grantCounts[failover.GrantTakeover]
			for range 3 {
				for site := range ids.Site(2) {
					s.sendHeartbeat(site)
					s.deliveries[len(s.deliveries)-1]()
					s.pendingReplies[len(s.pendingReplies)-1]()
				}
			}
			require.False(t, s.arbiter.ledger.IsRecovering(siteA) || s.arbiter.ledger.IsRecovering(siteB))
		})
	}
	require.Positive(t, takeoverCount)
}

func TestPresenceCountsOnlyCurrentMembers(t *testing.T) {
	a := &arbiter{ledger: newRecoveredLedger(), presence: newPresence(allNodes)}
	runTicks(a, 1, allNodes...)
	added := []ids.NodeID{ids.NewNodeID(siteB, 4), ids.NewNodeID(siteB, 5), ids.NewNodeID(siteB, 6)}
	a.presence.setNodes(slices.Concat(nodesA, added))
	require.False(t, a.presence.isGone(siteB))
	runTicks(a, 100, slices.Concat(nodesA, added)...)
	require.False(t, a.presence.isGone(siteB))
	runTicks(a, silenceTicks, allNodes...)
	require.True(t, a.presence.isGone(siteB))
}
