package simulation

import (
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/witness"
	"serafin.example/store/internal/domain/failover"
)

const (
	witnessDelay        = 10 * time.Millisecond
	witnessTickInterval = 200 * time.Millisecond
	grantTimeout        = 500 * time.Millisecond
	// witnessSilenceTimeout is how long a site must be silent before the witness calls it gone.
	witnessSilenceTimeout = 800 * time.Millisecond
)

// witnessModel runs the real witness.Ledger behind the simulated network.
type witnessModel struct {
	*world
	ledger   *witness.Ledger
	runCount uint64
	// formerLedgers holds, by site, an earlier run that still answers the site's requests for grants, and hears only that site.
	formerLedgers [2]*witness.Ledger
	// The witness is down before upTime.
	upTime        time.Duration
	lastHeardTime [2]time.Duration
	// isGranted holds, for each site, the detach numbers that any run has granted.
	isGranted [2]map[uint64]bool
	// mayTakeOver is set for a site from a takeover grant while its peer was called gone, until its next Takeover.
	mayTakeOver [2]bool
	// Before wrongVerdictEndTime, the witness calls both sites gone.
	wrongVerdictEndTime time.Duration
}

func newWitnessModel(w *world) *witnessModel {
	m := &witnessModel{world: w, isGranted: [2]map[uint64]bool{{}, {}}}
	m.restartWitness(0, true)
	w.repeatTask(func() time.Duration { return witnessTickInterval }, m.exchangeHeartbeats)
	return m
}

func (m *witnessModel) restartWitness(downtime time.Duration, isWiped bool) {
	var saved *witness.LedgerState
	if !isWiped {
		saved = m.ledger.GetState()
	}
	m.runCount++
	m.ledger, m.upTime = witness.NewLedger(1, m.runCount, saved), m.now+downtime
	m.ledger.RaiseCounter(uint64(m.now.Microseconds()))
	// An operator confirms every other run. The disk is never an old one.
	if m.runCount%2 == 0 {
		m.ledger.ConfirmDisk()
	}
}

func (m *witnessModel) exchangeMessage(with *site, deliver func()) {
	if m.now >= with.witnessCutEndTime {
		m.sendMessage(witnessDelay, true, deliver)
	}
}

func (m *witnessModel) exchangeHeartbeats() {
	for _, sender := range m.sites {
		if m.now < m.upTime || m.now < sender.witnessCutEndTime || sender.isSilent() {
			continue
		}
		m.lastHeardTime[sender.id] = m.now
		m.ledger.AllowSingleAnswer(sender.id)
		if len(m.ledger.ListQueriedShards(sender.id)) > 0 {
			m.queryShard(sender, m.ledger.GetNonce(), m.ledger.GetQueryNumber())
		}
	}
}

func (m *witnessModel) queryShard(queried *site, nonce, queryNumber uint64) {
	m.exchangeMessage(queried, func() {
		leader := queried.group.findLeader()
		if leader == nil {
			return
		}
		leader.postTask(func() {
			leader.replica.AnswerWitnessQuery(queryNumber, func(report failover.Report) {
				m.exchangeMessage(queried, func() { m.ledger.RecordReport(queried.id, 0, nonce, report) })
			})
		})
	})
}

// isResponsive stays true for witnessSilenceTimeout after a fault, and through a pause of the site.
func (m *witnessModel) isResponsive(to *site) bool {
	return m.now >= max(m.upTime, to.witnessCutEndTime) || m.now-m.lastHeardTime[to.id] < witnessSilenceTimeout
}

func (m *witnessModel) isRecovering() bool {
	return m.now < m.upTime || len(m.ledger.ListQueriedShards(ids.SiteA))+len(m.ledger.ListQueriedShards(ids.SiteB)) > 0
}

// callWitness passes the result of serve to done, or the zero value after a timeout.
func callWitness[T any](m *witnessModel, from *site, serve func() T, done func(T)) {
	isFinished := false
	finish := func(result T) {
		if !isFinished {
			isFinished = true
			done(result)
		}
	}
	m.schedule(grantTimeout, func() { finish(*new(T)) })
	m.exchangeMessage(from, func() {
		if m.now >= m.upTime {
			result := serve()
			m.exchangeMessage(from, func() { finish(result) })
		}
	})
}

func (m *witnessModel) requestGrant(from *site, request failover.GrantRequest, done func(failover.Grant)) {
	callWitness(m, from, func() failover.Grant {
		isPeerGone := m.now < m.wrongVerdictEndTime || m.now-m.lastHeardTime[from.id.GetPeer()] > witnessSilenceTimeout
		ledger := m.ledger
		if former := m.formerLedgers[from.id]; former != nil {
			ledger, isPeerGone = former, true
		}
		grant := ledger.DecideGrant(from.id, request, isPeerGone)
		if grant.Kind != failover.GrantNone {
			m.isGranted[from.id][request.DetachNumber] = true
		}
		if grant.Kind == failover.GrantTakeover && isPeerGone {
			m.mayTakeOver[from.id] = true
		}
		m.writeTrace("witness: site %s requests %+v, receives %+v", from.id, request, grant)
		return grant
	}, done)
}

// checkTakeover demands for each Takeover its own answer of the witness, given while the peer was called gone.
func (m *witnessModel) checkTakeover(taker *site) {
	if !m.mayTakeOver[taker.id] {
		m.failCheck("takeover needs the witness", "site %s takes over, although the witness has not called its peer gone in a grant since its last takeover", taker.id)
	}
	m.mayTakeOver[taker.id] = false
}
