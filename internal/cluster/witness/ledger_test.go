package witness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
)

const siteA, siteB = ids.SiteA, ids.SiteB

var a1, a2, b1 = ids.NewNodeID(siteA, 1), ids.NewNodeID(siteA, 2), ids.NewNodeID(siteB, 1)

// startLedger has an operator who confirms every disk, so that only the counters can find an old one.
func startLedger(previous *Ledger, saved *LedgerState) *Ledger {
	l := NewLedger(2, previous.nonce+1, saved)
	l.ConfirmDisk()
	l.AllowSingleAnswer(siteA)
	l.AllowSingleAnswer(siteB)
	return l
}

func newEmptyLedger() *Ledger { return startLedger(&Ledger{}, nil) }

func restartLedger(l *Ledger) *Ledger { return startLedger(l, l.GetState()) }

func answerQuery(l *Ledger, site ids.Site, detachNumber uint64) {
	for shard := range ids.Shard(2) {
		l.RecordReport(site, shard, l.GetNonce(), failover.Report{DetachNumber: detachNumber})
	}
}

func newRecoveredLedger() *Ledger {
	l := newEmptyLedger()
	l.CheckCounter(a1, 0)
	l.CheckCounter(b1, 0)
	answerQuery(l, siteA, 0)
	answerQuery(l, siteB, 0)
	return l
}

func requestSolo(l *Ledger, site ids.Site, detachNumber, closed uint64) failover.GrantKind {
	return l.DecideGrant(site, failover.GrantRequest{DetachNumber: detachNumber, Closed: closed}, true).Kind
}

func requestTakeover(l *Ledger, site ids.Site, detachNumber, closed uint64) failover.GrantKind {
	return l.DecideGrant(site, failover.GrantRequest{DetachNumber: detachNumber, Closed: closed, WantsTakeover: true}, true).Kind
}

func TestResumedWitnessAsksBothSitesAgainAfterItsReplacementHasRun(t *testing.T) {
	for _, node := range []ids.NodeID{b1, a2} {
		l := newRecoveredLedger()
		l.ConfirmDisk()
		formerNonce := l.GetNonce()
		l.CheckCounter(node, l.GetCounter()+1000)
		l.RecordReport(siteA, 0, formerNonce, failover.Report{})
		answerQuery(l, siteB, 1)
		require.Equal(t, failover.GrantNone, requestTakeover(l, siteB, 1, 0))
		require.Equal(t, failover.TrustNone, l.GetTrust())
		answerQuery(l, siteA, 1)
		require.Equal(t, failover.TrustConfirmed, l.GetTrust())
		require.NotEqual(t, failover.GrantTakeover, requestTakeover(l, siteB, 1, 0), "site a may have the replacement's grant")
	}
}

func TestBothSitesGetSoloDuringLinkCut(t *testing.T) {
	l := newRecoveredLedger()
	for _, site := range []ids.Site{siteA, siteB} {
		grant := l.DecideGrant(site, failover.GrantRequest{DetachNumber: 1, WantsTakeover: true}, false)
		require.Equal(t, failover.Grant{Kind: failover.GrantSolo, DetachNumber: 1, WitnessCounter: l.GetCounter()}, grant)
	}
}

func TestSoloIsNotUnconditional(t *testing.T) {
	l := newRecoveredLedger()
	require.Equal(t, failover.GrantTakeover, requestTakeover(l, siteB, 1, 0))
	require.Equal(t, failover.GrantNone, requestSolo(l, siteA, 1, 0))
	require.Equal(t, failover.GrantSolo, l.DecideGrant(siteA, failover.GrantRequest{Shard: 1, DetachNumber: 1}, true).Kind, "another shard")
	require.Equal(t, failover.GrantSolo, requestSolo(l, siteA, 1, 1), "after the Resync of site b")
}

func TestTakeoverIsNotUnconditional(t *testing.T) {
	l := newRecoveredLedger()
	require.Equal(t, failover.GrantSolo, requestSolo(l, siteA, 1, 0))
	require.Equal(t, failover.GrantSolo, requestTakeover(l, siteB, 1, 0))
	require.Equal(t, failover.GrantTakeover, requestTakeover(l, siteB, 1, 1))
}

func TestTakeoverRaisesGranted(t *testing.T) {
	l := newRecoveredLedger()
	require.Equal(t, failover.GrantTakeover, requestTakeover(l, siteB, 3, 0))
	require.Equal(t, [2]uint64{0, 3}, l.shards[0].granted)
	require.Equal(t, failover.GrantNone, requestTakeover(l, siteA, 1, 2))
}

func TestStaleRequestDoesNotOverwrite(t *testing.T) {
	l := newRecoveredLedger()
	require.Equal(t, failover.GrantTakeover, requestTakeover(l, siteA, 2, 0))
	require.Equal(t, failover.GrantSolo, requestSolo(l, siteA, 3, 0))
	require.Equal(t, failover.GrantTakeover, requestTakeover(l, siteA, 1, 0))
	require.Equal(t, failover.GrantNone, requestSolo(l, siteB, 1, 1))
	require.Equal(t, failover.GrantSolo, requestTakeover(l, siteB, 1, 2))
}

func TestCounterRisesWithDecisionsButNotWithRepeats(t *testing.T) {
	l := newRecoveredLedger()
	counter := l.GetCounter()
	for range 2 {
		requestSolo(l, siteA, 1, 0)
		require.Equal(t, counter+1, l.GetCounter())
	}
	requestTakeover(l, siteA, 1, 0)
	require.Equal(t, counter+2, l.GetCounter())
}

func TestInvalidShardOrNumberIsRefused(t *testing.T) {
	l := newRecoveredLedger()
	l.RecordReport(siteA, 2, l.GetNonce(), failover.Report{})
	require.Equal(t, failover.GrantNone, l.DecideGrant(siteA, failover.GrantRequest{Shard: 2, DetachNumber: 1}, true).Kind)
	require.Equal(t, failover.GrantNone, requestSolo(l, siteA, 0, 0))
}

func TestEmptyDiskIsNotTrustedAndOneReportIsNotEnough(t *testing.T) {
	l := newEmptyLedger()
	for range 2 { // The second run finds a file, but no recovered shard in it.
		require.Equal(t, failover.GrantNone, requestSolo(l, siteA, 1, 0))
		answerQuery(l, siteA, 0)
		require.Equal(t, failover.GrantNone, requestSolo(l, siteA, 1, 0))
		require.True(t, l.IsRecovering(siteA))
		require.Empty(t, l.ListQueriedShards(siteA))
		require.Equal(t, []uint32{0, 1}, l.ListQueriedShards(siteB))
		l = restartLedger(l)
	}
}

func TestStaleReportIsIgnored(t *testing.T) {
	previous := newRecoveredLedger()
	l := startLedger(previous, nil)
	answerQuery(l, siteA, 0)
	l.RecordReport(siteB, 0, previous.GetNonce(), failover.Report{})
	require.Equal(t, failover.GrantNone, requestSolo(l, siteA, 1, 0))
}

func TestRecoveryRaisesGrantedAndTakeover(t *testing.T) {
	l := newEmptyLedger()
	answerQuery(l, siteA, 0)
	answerQuery(l, siteB, 1)
	require.False(t, l.IsRecovering(siteA))
	require.Equal(t, [2]uint64{0, 1}, l.shards[0].granted)
	require.Equal(t, failover.GrantNone, requestSolo(l, siteA, 1, 0))
	require.Equal(t, failover.GrantTakeover, requestTakeover(l, siteA, 1, 1))
}

func TestEachRunNeedsBothAnswersOrItsOwnConfirmation(t *testing.T) {
	l := NewLedger(2, 9, restartLedger(newRecoveredLedger()).GetState())
	l.AllowSingleAnswer(siteA)
	answerQuery(l, siteA, 1)
	require.Equal(t, failover.TrustDisk, l.GetTrust())
	require.Equal(t, failover.GrantNone, requestSolo(l, siteA, 1, 0))
	answerQuery(l, siteB, 0)
	require.Equal(t, failover.TrustConfirmed, l.GetTrust())
	require.Equal(t, failover.GrantSolo, requestSolo(l, siteA, 1, 0))
}

func TestConfirmedDiskNeedsOnlyRequestersAnswer(t *testing.T) {
	l := newRecoveredLedger()
	for range 3 {
		seenCounter := l.GetCounter()
		l = restartLedger(l)
		l.CheckCounter(a1, seenCounter)
		require.Equal(t, failover.GrantNone, requestTakeover(l, siteA, 1, 0))
		answerQuery(l, siteA, 1)
		require.Equal(t, failover.GrantNone, requestSolo(l, siteB, 1, 1), "site b has not answered")
		require.Equal(t, failover.GrantTakeover, requestTakeover(l, siteA, 1, 0))
		l.AdvanceCounter()
	}
}

func TestSecondAnswerKeepsGrantsMadeSinceFirst(t *testing.T) {
	l := restartLedger(newRecoveredLedger())
	answerQuery(l, siteA, 0)
	require.Equal(t, failover.GrantTakeover, requestTakeover(l, siteA, 1, 0))
	answerQuery(l, siteB, 1)
	require.Equal(t, failover.GrantNone, requestSolo(l, siteB, 1, 0))
}

// rollBackTakeover returns a run on a disk that predates a takeover of site b, and the lost grant's counter.
func rollBackTakeover(t *testing.T) (*Ledger, uint64) {
	l := newRecoveredLedger()
	backup := l.GetState()
	require.Equal(t, failover.GrantTakeover, requestTakeover(l, siteB, 1, 0))
	return startLedger(l, backup), l.GetCounter()
}

func TestOldDiskIsFoundByNodeCounter(t *testing.T) {
	l, lostCounter := rollBackTakeover(t)
	l.CheckCounter(a1, lostCounter)
	require.Greater(t, l.GetCounter(), lostCounter)
	require.Equal(t, failover.TrustNone, l.GetTrust())
	for range 2 { // The finding is durable, although the node's evidence has been replaced.
		answerQuery(l, siteA, 1)
		require.Equal(t, failover.GrantNone, requestSolo(l, siteA, 1, 0))
		seenCounter := l.GetCounter()
		l = restartLedger(l)
		l.CheckCounter(a1, seenCounter)
	}
}

func TestOldDiskIsFoundByShardCounter(t *testing.T) {
	l, lostCounter := rollBackTakeover(t)
	l.RecordReport(siteB, 0, l.GetNonce(), failover.Report{DetachNumber: 1, WitnessCounter: lostCounter})
	answerQuery(l, siteB, 1)
	require.Equal(t, failover.GrantNone, l.DecideGrant(siteB, failover.GrantRequest{Shard: 1, DetachNumber: 1}, true).Kind)
}

func TestOldDiskDoesNotOvertakeLateEvidence(t *testing.T) {
	l, lostCounter := rollBackTakeover(t)
	l.CheckCounter(a2, 0)
	for range 100 {
		l.AdvanceCounter()
	}
	l = restartLedger(l)
	l.CheckCounter(a1, lostCounter)
	answerQuery(l, siteA, 1)
	require.Equal(t, failover.GrantNone, requestSolo(l, siteA, 1, 0))
}

func TestCounterFromBeforeWipeIsNoEvidenceAfterRecovery(t *testing.T) {
	l := newEmptyLedger()
	l.CheckCounter(a1, 500)
	answerQuery(l, siteA, 0)
	answerQuery(l, siteB, 0)
	l = restartLedger(l)
	l.CheckCounter(a2, 400)
	answerQuery(l, siteA, 1)
	require.Equal(t, failover.GrantTakeover, requestTakeover(l, siteA, 1, 0))
}

func TestReturnToAbandonedDiskIsFound(t *testing.T) {
	abandoned := newRecoveredLedger()
	abandoned.RaiseCounter(1000)
	l := newRecoveredLedger()
	l.RaiseCounter(2000)
	require.Equal(t, failover.GrantTakeover, requestTakeover(l, siteB, 1, 0))
	seenCounter := l.GetCounter()
	l = startLedger(l, abandoned.GetState())
	l.CheckCounter(a1, seenCounter)
	answerQuery(l, siteA, 1)
	require.Equal(t, failover.GrantNone, requestSolo(l, siteA, 1, 0))
}

func TestTakeoverBarsPeerUpToBarredNumber(t *testing.T) {
	l := newRecoveredLedger()
	require.Equal(t, failover.GrantTakeover, l.DecideGrant(siteA, failover.GrantRequest{DetachNumber: 1, Closed: 4, WantsTakeover: true, BarredNumber: 5}, true).Kind)
	l = restartLedger(l)
	l.RecordReport(siteA, 0, l.GetNonce(), failover.Report{DetachNumber: 1, AreTakeoversIngested: true})
	l.RecordReport(siteB, 0, l.GetNonce(), failover.Report{DetachNumber: 5, AreTakeoversIngested: true})
	require.Equal(t, failover.GrantNone, requestSolo(l, siteB, 5, 0))
	require.Equal(t, failover.GrantSolo, requestTakeover(l, siteB, 6, 0))
	require.Equal(t, failover.GrantSolo, requestTakeover(l, siteA, 1, 5))
}

func TestTakeoverWithoutBarredNumberBarsPeerUntilResync(t *testing.T) {
	l := newRecoveredLedger()
	require.Equal(t, failover.GrantTakeover, requestTakeover(l, siteA, 1, 0))
	require.Equal(t, failover.GrantTakeover, l.DecideGrant(siteA, failover.GrantRequest{DetachNumber: 1, WantsTakeover: true, BarredNumber: 1}, true).Kind)
	earlierRelease := l.GetState()
	earlierRelease.Shards[0].BarredByA, earlierRelease.Shards[0].UnboundedTakeoverA = 0, 0
	for _, saved := range []*LedgerState{l.GetState(), earlierRelease} {
		l = startLedger(l, saved)
		answerQuery(l, siteB, 9)
		require.Equal(t, failover.GrantNone, requestSolo(l, siteB, 9, 0))
		require.Equal(t, failover.GrantSolo, requestSolo(l, siteB, 9, 1))
	}
}

func TestAnswerToALaterQueryOfAnotherWitnessRestartsTheQuery(t *testing.T) {
	for name, presentNumber := range map[string]func(*Ledger, uint64){
		"request": func(l *Ledger, number uint64) {
			require.Equal(t, failover.GrantNone, l.DecideGrant(siteB, failover.GrantRequest{DetachNumber: 1, QueryNumber: number}, true).Kind)
		},
		"report": func(l *Ledger, number uint64) {
			l.CheckCounter(b1, l.GetCounter()+1)
			l.RecordReport(siteB, 0, l.GetNonce(), failover.Report{QueryNumber: number})
		},
	} {
		l := newRecoveredLedger()
		laterNumber := l.GetCounter() + 1000
		presentNumber(l, laterNumber)
		require.Equal(t, failover.TrustNone, l.GetTrust(), name)
		require.Greater(t, l.GetQueryNumber(), laterNumber, name)
		answerQuery(l, siteA, 0)
		answerQuery(l, siteB, 0)
		require.Equal(t, failover.GrantSolo, l.DecideGrant(siteB, failover.GrantRequest{DetachNumber: 1, QueryNumber: l.GetQueryNumber()}, false).Kind, name)
	}
}
