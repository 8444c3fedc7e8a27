package diagnostics

import (
	"fmt"
	"slices"
	"time"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
)

// maxClockError is the difference from the agreed time above which a node's wall clock is a finding.
const maxClockError = 5 * time.Second

// ProgramReport is the part of a NodeReport that compares the node's program and clock with the cluster's.
type ProgramReport struct {
	// ClockErrorMilliseconds is the node's wall clock minus the agreed time.
	ClockErrorMilliseconds int64 `json:"clock_error_ms,omitempty"`
	// ClockDisputeMilliseconds is the difference between locations that disagree on the time, while no two agree.
	ClockDisputeMilliseconds int64 `json:"clock_dispute_ms,omitempty"`
	// DivergedReplicaCount counts the replicas that have computed another state than their leader since the node started.
	DivergedReplicaCount int64 `json:"diverged_replica_count,omitempty"`
	// RefusedProcesses lists the members whose programs this node refuses as too old.
	RefusedProcesses []ids.NodeID `json:"refused_processes,omitempty"`
}

// VersionReport is the part of a Report that describes the cluster version.
type VersionReport struct {
	ClusterVersion clusterversion.Version `json:"cluster_version"`
	// UpgradeBlocker names a member that is down or runs an older program, while the reporting node supports a higher version.
	UpgradeBlocker ids.NodeID `json:"upgrade_awaits,omitempty"`
}

func (s *Service) sampleProgram() ProgramReport {
	isAccepted := func(member ids.NodeID) bool { return !s.options.Transport.IsOutdated(member) }
	return ProgramReport{
		DivergedReplicaCount:     s.options.CountDivergedReplicas(),
		ClockErrorMilliseconds:   time.Since(s.options.GetAgreedTime()).Milliseconds(),
		ClockDisputeMilliseconds: s.options.GetDisputedSpan().Milliseconds(),
		RefusedProcesses:         slices.DeleteFunc(append(s.options.Members.GetAllNodeIDs(), ids.Witness), isAccepted),
	}
}

func (s *Service) getVersionReport() VersionReport {
	tracker := s.options.Transport.GetClusterVersion()
	return VersionReport{tracker.GetActive(), tracker.GetBlocker()}
}

func (r *VersionReport) formatVersion() string {
	text := fmt.Sprintf("Cluster version %d", r.ClusterVersion)
	if r.UpgradeBlocker != 0 {
		text += fmt.Sprintf("; the next awaits %s, which is down or runs an older program", r.UpgradeBlocker)
	}
	return text
}

func (l *findingList) addProgramFindings(report *Report) {
	var refused, diverged []ids.NodeID
	var disputeMilliseconds int64
	for _, node := range slices.Concat(report.Sites[ids.SiteA].Nodes, report.Sites[ids.SiteB].Nodes) {
		refused, disputeMilliseconds = append(refused, node.RefusedProcesses...), max(disputeMilliseconds, node.ClockDisputeMilliseconds)
		if node.DivergedReplicaCount > 0 {
			diverged = append(diverged, node.Name)
		}
		if max(node.ClockErrorMilliseconds, -node.ClockErrorMilliseconds) > maxClockError.Milliseconds() {
			l.addFinding(SeverityWarning, "clock_wrong", "Correct the clock. The node uses the time of the majority meanwhile.",
				"The clock of %s differs from the others by %+d s.", node.Name, node.ClockErrorMilliseconds/1000)
		}
	}
	if disputeMilliseconds > maxClockError.Milliseconds() {
		l.addFinding(SeverityWarning, "clock_wrong", "Correct the wrong clocks. Tokens, links and envelopes that expire between the two times get 503 meanwhile.",
			"The clocks of the sites and the witness that answer differ by %d s, and no two of them agree.", disputeMilliseconds/1000)
	}
	if slices.Sort(refused); len(refused) > 0 {
		l.addFinding(SeverityWarning, "outdated_program", "Install the release that the other nodes run.",
			"Refused, because their programs do not support the cluster version: %v.", slices.Compact(refused))
	}
	if len(diverged) > 0 {
		l.addFinding(SeverityWarning, "replica_diverged", `Install the same release on all nodes, and follow "Diverged replica" in the runbook.`,
			"Replicas on %v computed another state than their leader, and were stopped.", diverged)
	}
}
