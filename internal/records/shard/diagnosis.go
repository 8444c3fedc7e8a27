package shard

import (
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/crosssite"
)

// Condition is a leader's Summary, with the reason why it has no header.
type Condition struct {
	Summary *Summary
	// HaltReason is empty unless the shard has halted.
	HaltReason string
}

// GetCondition describes the shard. IsLeader must be true.
func (r *Replica) GetCondition() Condition {
	return Condition{Summary: r.GetSummary(), HaltReason: r.machine.header.HaltReason}
}

// DescribeRecoveryWait completes the sentence "The shard ...", or returns "" if nothing is left to recover.
// IsLeader must be true.
func (r *Replica) DescribeRecoveryWait() string {
	switch {
	case r.leader != nil:
		return r.leader.confirmer.describeWait()
	case r.seeder != nil:
		return r.seeder.describeWait()
	case !r.machine.isHalted():
		return "is committing the cluster version"
	default:
		return "has halted: " + r.machine.header.HaltReason
	}
}

// IsSettled reports whether the shard has state that no comparison or merge is about to change. s may be nil.
func (s *Summary) IsSettled() bool {
	protocol := s.GetHeader().GetProtocol()
	return protocol != nil && !s.LacksQuorumDisks && (s.Doubt == "" || (protocol.IsRecovering() || protocol.HasDoubtedBirths()) && !protocol.IsUnconfirmed() && !protocol.IsHeld())
}

// EnvelopeDiagnosis is one replica's state of an envelope and its shard. It may be stale, and has no personal data.
type EnvelopeDiagnosis struct {
	IsLeader   bool
	HaltReason string
	// Protocol is nil if the group is empty, and then so are all later fields.
	Protocol *crosssite.State
	Birth    crosssite.Birth
	// Doubt is Summary.Doubt if that concerns this envelope.
	Doubt string
	// Version counts the steps, including those that are not final. It is 0 for an unknown envelope.
	Version, TentativeStepCount uint32
	Status                      envelope.Status
	IsTerminal, IsPurged        bool
	Files                       []ids.FileInfo
}

// DiagnoseEnvelope neither waits nor changes the state.
func (r *Replica) DiagnoseEnvelope(key ids.EnvelopeKey) EnvelopeDiagnosis {
	diagnosis := EnvelopeDiagnosis{IsLeader: r.IsLeader(), HaltReason: r.machine.header.HaltReason}
	if r.machine.isEmpty() {
		return diagnosis
	}
	protocol, target := cloneMessage(r.machine.header).Protocol, readHistory(r.machine.storage, key)
	diagnosis.Protocol, diagnosis.Birth, diagnosis.IsPurged = protocol, target.getBirth(), target.isPurgeOrdered()
	if r.leader != nil && protocol.IsInDoubt(diagnosis.Birth, target.state.IsTerminal() || target.isPurged) {
		diagnosis.Doubt = r.leader.confirmer.describeDoubt()
	}
	if !target.exists() || diagnosis.IsPurged {
		return diagnosis
	}
	diagnosis.Version, diagnosis.Status, diagnosis.IsTerminal = target.getVersion(), target.getLastStep().status, target.state.IsTerminal()
	diagnosis.Files = getStepFiles(key, target.steps)
	evidence := crosssite.Evidence{ConfirmedPosition: protocol.ConfirmedPosition, HaveIssuedLeasesExpired: true}
	if r.leader != nil {
		evidence.ConfirmedPosition = r.leader.peer.confirmedPosition
	}
	for _, step := range target.steps {
		if !protocol.IsFinal(diagnosis.Birth, step.location, evidence) {
			diagnosis.TentativeStepCount++
		}
	}
	return diagnosis
}
