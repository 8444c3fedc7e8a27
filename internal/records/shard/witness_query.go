package shard

import (
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/records/crosssite"
)

// AnswerWitnessQuery is GetWitnessReport, but first commits queryNumber. Each later report and request carries the
// highest such number, so a witness with an earlier query learns that its answers are obsolete (journal/bugs/two-live-witnesses.md).
func (r *Replica) AnswerWitnessQuery(queryNumber uint64, done func(failover.Report)) {
	switch l := r.leader; {
	case l == nil || l.confirmer.isUnconfirmed():
	case queryNumber <= l.protocol.Recovery.GetWitnessQueryNumber() || !l.machine.isVersionActive(clusterversion.CorrectedRules):
		r.GetWitnessReport(done)
	case l.confirmer.proposalCount == 0: // The witness repeats its query.
		l.confirmer.proposeChange(&crosssite.RecoveryChange{WitnessQueryNumber: queryNumber}, func() {
			if queryNumber <= l.protocol.Recovery.GetWitnessQueryNumber() {
				r.GetWitnessReport(done)
			}
		})
	}
}

// queryGrants is Recovery.QueryGrants for a caller that relies on the absence of a grant.
func (l *leadership) queryGrants(done func(failover.GrantState, error)) {
	answeredNumber := l.protocol.Recovery.GetWitnessQueryNumber()
	l.environment.QueryGrants(func(state failover.GrantState, err error) { done(state.CheckQueryNumber(answeredNumber), err) })
}
