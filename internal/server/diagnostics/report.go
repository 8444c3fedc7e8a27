// Package diagnostics describes the whole cluster, or one envelope, to an operator. It reveals no personal data.
package diagnostics

import (
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/archiveapi"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/internal/domain/nodehealth"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/store/audit"
)

// Report is the body of GET /v1/admin/status.
type Report struct {
	Time       time.Time  `json:"time"`
	ReportedBy ids.NodeID `json:"reported_by"`
	ShardCount int        `json:"shards_total"`
	VersionReport
	// Sites is indexed by ids.Site.
	Sites [2]SiteReport `json:"sites"`
	// Findings is empty for a healthy cluster.
	Findings []Finding `json:"findings"`
}

// The states that a SiteReport has beyond those of package service.
const (
	// StateUnreachable means that no admitted node answered. Only the site's name and nodes are known.
	StateUnreachable storeapi.SiteState = "unreachable"
	// StateNoQuorum means that some of the site's shards have no leader, and StateAwaitingPeer that some of the other site's have none.
	StateNoQuorum     storeapi.SiteState = "no_quorum"
	StateAwaitingPeer storeapi.SiteState = "awaiting_peer"
)

// SiteReport describes one site.
type SiteReport struct {
	Site    string             `json:"site"`
	State   storeapi.SiteState `json:"state"`
	Mode    storeapi.SiteMode  `json:"mode,omitempty"`
	Nodes   []NodeReport       `json:"nodes"`
	NodesUp int                `json:"nodes_up"`
	Witness WitnessState       `json:"witness,omitempty"`
	Shards  ShardCounts        `json:"shards"`
	// WitnessCertificates is nil unless the witness has answered a node of this site.
	WitnessCertificates *CertificateReport   `json:"witness_certificates,omitempty"`
	ExpiringTokens      []auth.ExpiringToken `json:"expiring_tokens,omitempty"`
	// HaltedShards lists the shards that Shards.Halted counts.
	HaltedShards []HaltedShard `json:"halted_shards,omitempty"`
	// ShardDoubt is a sentence on the first shard that Shards.InDoubt counts.
	ShardDoubt string  `json:"shard_doubt,omitempty"`
	Owed       Backlog `json:"owed"`
	// Rate and SecondsLeft are nil while nothing is owed, or the amount owed is not falling.
	Rate        *BacklogRate `json:"rate,omitempty"`
	SecondsLeft *float64     `json:"seconds_left,omitempty"`

	FilesStored int64 `json:"files_stored"`
	// UncoveredFileGroups counts the file groups that await a comparison with the other site, or its missing files.
	UncoveredFileGroups int `json:"uncovered_file_groups"`
	// FilesLost counts the files that the site has found at neither site.
	FilesLost int `json:"files_lost"`
	// SingleHostGroups counts the groups in which the nodes of one host are a write quorum.
	SingleHostGroups int `json:"single_host_groups"`
	// SingleRackGroups counts the Raft groups that have no majority without one of three or more racks.
	SingleRackGroups int `json:"single_rack_groups"`
	// TwoHostGroups counts the groups of five that have no majority without two of five or more hosts.
	TwoHostGroups int `json:"two_host_groups"`
	// Audit is nil while the site map has no leader.
	Audit *audit.Status `json:"audit,omitempty"`
	// Erasure is nil if all purges are erased.
	Erasure *ErasureReport `json:"erasure,omitempty"`
	// Archive is nil if the site has none.
	Archive *archiveapi.Status `json:"archive,omitempty"`
	// UnderReplicated counts shards and file groups that lack a current copy.
	UnderReplicated   int    `json:"under_replicated"`
	MovingShards      int    `json:"moving_shards"`
	MovingFileGroups  int    `json:"moving_file_groups"`
	GCRoundsCompleted uint64 `json:"gc_rounds_completed"`
	MergeReport
	BackupReport

	// stalledNodes holds the nodes with NodeSample.IsFileChannelStalled.
	stalledNodes []ids.NodeID
	// hasFileBacklog can be true while Owed.Files is 0, which counts only the file references that are marked as new.
	hasFileBacklog bool
	// isArchiveDetached means that the site has not attached the archive that it had before a rebuild.
	isArchiveDetached bool
	// unwritableFileGroups counts the file groups without a write quorum of running nodes.
	unwritableFileGroups int
}

// WitnessState is a site's or a node's view of the witness.
type WitnessState string

// The values of WitnessState.
const (
	WitnessReachable   WitnessState = "reachable"
	WitnessRecovering  WitnessState = "recovering"
	WitnessUnreachable WitnessState = "unreachable"
)

// ShardCounts classifies the shards that one node, or any node of a site, leads.
type ShardCounts struct {
	Led int `json:"led"`
	// Empty shards await a snapshot from the other site.
	Empty  int `json:"empty"`
	Halted int `json:"halted"`
	// InDoubt shards answer 503 for envelopes that their disks may have forgotten, or that await a merge.
	InDoubt int `json:"in_doubt"`
	// Detached shards do not wait for the other site. Granted counts those of them that have the witness's grant.
	Detached int `json:"detached"`
	Granted  int `json:"granted"`
	// HandedOff shards have envelopes of this site whose home is the other site. TakenOver is the reverse.
	HandedOff int `json:"handed_off"`
	TakenOver int `json:"taken_over"`
	// AwaitingTakeover counts the detached shards that have envelopes whose home is still the other site.
	AwaitingTakeover int `json:"awaiting_takeover"`
	// UnconfirmedEntries counts the log entries of detached shards that the other site has not confirmed.
	UnconfirmedEntries uint64 `json:"unconfirmed_entries"`
}

// HaltedShard is a shard that has stopped because the sites' histories differ.
type HaltedShard struct {
	Shard  uint32 `json:"shard"`
	Reason string `json:"reason"`
}

// Backlog is what a site lacks.
type Backlog struct {
	Records int64 `json:"records"`
	Files   int64 `json:"files"`
	Bytes   int64 `json:"bytes"`
}

// BacklogRate is the decrease of a Backlog per second. Bytes assumes files of the mean size of those owed.
type BacklogRate struct {
	Records float64 `json:"records_per_second"`
	Files   float64 `json:"files_per_second"`
	Bytes   float64 `json:"bytes_per_second"`
}

// NodeState summarizes a node.
type NodeState string

// The values of NodeState.
const (
	NodeReady NodeState = "ready"
	// NodeNotReady serves requests, but fails its readiness check.
	NodeNotReady NodeState = "not_ready"
	// NodeNotAdmitted runs, but serves no requests. It has a NotReadyReason.
	NodeNotAdmitted NodeState = "not_admitted"
	// NodeDown does not answer its own site. NodeUnknown is at an unreachable site, or runs but sent no sample in time.
	NodeDown    NodeState = "down"
	NodeUnknown NodeState = "unknown"
)

// NodeReport describes one node. One that did not answer has only the first five fields.
type NodeReport struct {
	Name       ids.NodeID `json:"name"`
	Rack       string     `json:"rack,omitempty"`
	APIAddress string     `json:"api_address"`
	State      NodeState  `json:"state"`
	// DegradedReason is empty unless the node is degraded.
	DegradedReason nodehealth.Reason `json:"degraded_reason,omitempty"`

	NotReadyReason string       `json:"not_ready_reason,omitempty"`
	Version        string       `json:"version,omitempty"`
	UptimeSeconds  int64        `json:"uptime_seconds"`
	Witness        WitnessState `json:"witness,omitempty"`
	ShardsLed      int          `json:"shards_led"`
	DiskFreeBytes  uint64       `json:"disk_free_bytes"`
	DiskTotalBytes uint64       `json:"disk_total_bytes"`
	KeyChangeCount int          `json:"key_change_count"`
	// AwaitedDisks lists the nodes for whose disks this node's restarted replicas wait.
	AwaitedDisks []ids.NodeID `json:"awaited_disks,omitempty"`
	CertificateReport
	ProgramReport
}

// IsUp reports whether the node answered.
func (n *NodeReport) IsUp() bool { return n.State == NodeReady || n.State == NodeNotReady }

// Severity is SeverityCritical if requests fail, and otherwise SeverityWarning.
type Severity string

// The values of Severity.
const (
	SeverityCritical Severity = "critical"
	SeverityWarning  Severity = "warning"
)

// Finding is a deviation from normal operation, and the operator's response to it.
type Finding struct {
	Severity Severity `json:"severity"`
	// Code is stable, unlike the texts.
	Code    string `json:"code"`
	Summary string `json:"summary"`
	Action  string `json:"action"`
}

// FindUnreachableSite returns the site that did not answer, if there is one.
func (r *Report) FindUnreachableSite() (ids.Site, bool) {
	peer := r.ReportedBy.GetSite().GetPeer()
	return peer, r.Sites[peer].State == StateUnreachable
}

// AddPeerView fills in the unreachable site from a report that one of its own nodes made.
func (r *Report) AddPeerView(other *Report) {
	site := other.ReportedBy.GetSite()
	r.Sites[site] = other.Sites[site]
	r.Findings = listClusterFindings(r)
}
