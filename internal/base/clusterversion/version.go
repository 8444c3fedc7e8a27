// Package clusterversion decides which rules and formats a cluster uses while its processes run different programs.
//
// The cluster version rises once every member runs a program that supports it, and never falls. Package
// transport passes it on ahead of every message that may depend on it, and refuses older programs.
// Package migration raises the data of a stopped cluster to Minimum.
//
// To add a version, add a constant, make it Current, and guard each new rule, limit or format with
// versiontracker.Tracker.IsActive, or inside a shard with machine.isVersionActive.
package clusterversion

// Version identifies a set of replicated rules, formats and messages.
type Version uint32

const (
	// Initial is the version of the programs that had no cluster version.
	Initial Version = 1
	// Recovery adds the verification of restarted replicas, quarantine, merging and the comparison of replicas.
	Recovery Version = 2
	// RevisedRules adds corrections of the replicated rules of Recovery.
	RevisedRules Version = 3
	// FinalRules adds corrections of the replicated rules of RevisedRules.
	FinalRules Version = 4
	// ExtendedRules adds the replicated rules, messages and stored formats that release 0.2 lacks.
	ExtendedRules Version = 5
	// CorrectedRules adds the corrections of replicated rules, messages and stored formats that release 0.3 lacks.
	CorrectedRules Version = 6

	// Minimum is the lowest version at which this program runs. Lower ones occur only in stored data and Raft entries.
	Minimum = FinalRules
	// Current is the highest version that this program supports. A new cluster starts at it.
	Current = CorrectedRules
)
