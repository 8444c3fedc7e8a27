// Package archiveapi defines the operator's endpoints for a site's archive.
package archiveapi

import (
	"cmp"
	"time"
)

// Each path takes a POST with the query parameter site, which must name the receiving node's site.
const (
	AttachPath      = "/v1/admin/archive/attach"
	AuditPath       = "/v1/admin/archive/audit"
	ConfirmLossPath = "/v1/admin/archive/confirm-loss"
)

// The settings of a first attachment.
const (
	DefaultArchiveAfter = 7 * 24 * time.Hour
	// IsEvictionDefault frees the hot tier of archived files. See journal/eviction.md.
	IsEvictionDefault = true
)

// AttachRequest is the body for AttachPath. An omitted member keeps its value.
type AttachRequest struct {
	Location          string `json:"location,omitempty"`
	CredentialsFile   string `json:"credentials_file,omitempty"`
	ArchiveAfter      string `json:"archive_after,omitempty"`
	IsEvictionEnabled *bool  `json:"evict,omitempty"`
	// Replaces allows a location that is not the attached archive, or that has objects and no identity.
	Replaces bool `json:"replace,omitempty"`
}

// Attachment is the response of AttachPath.
type Attachment struct {
	ID                string `json:"id"`
	Location          string `json:"location"`
	CredentialsFile   string `json:"credentials_file,omitempty"`
	ArchiveAfter      string `json:"archive_after"`
	IsEvictionEnabled bool   `json:"evict"`
}

// AuditRequest is the body for AuditPath.
type AuditRequest struct {
	IncludesScrub bool `json:"scrub,omitempty"`
}

// AuditReply is the response of AuditPath.
type AuditReply struct {
	RequestTime time.Time `json:"requested_at"`
}

// LossConfirmation is the body and the response of ConfirmLossPath.
type LossConfirmation struct {
	IsConfirmed bool `json:"confirm_data_loss"`
}

// NodeView is what one node knows of its site's archive. The status rules compare it with the shards of all nodes.
type NodeView struct {
	// ArchiveID is 0 without an attachment.
	ArchiveID         uint64 `json:"archive_id,omitzero"`
	MoveTimeUnixMicro int64  `json:"move_time_unix_micro,omitzero"`
	// Error is empty if the node's latest check of the attached archive's identity has succeeded.
	Error string `json:"error,omitzero"`
	// PendingRepairCount counts the damaged bundles of the shards that the node leads, except those with a file at neither site.
	PendingRepairCount int64 `json:"pending_repair_count,omitzero"`
}

// Status describes the archive of a site, for the shards that one node or any node leads.
type Status struct {
	// Attachment is nil while the site only awaits an archive.
	Attachment *Attachment `json:"attachment,omitempty"`
	// AwaitedArchiveID names an archive that a reseeded shard had, and that is not attached.
	AwaitedArchiveID      string `json:"awaited_id,omitempty"`
	ShardCount            int    `json:"shards"`
	BackfillingShardCount int    `json:"backfilling_shards"`
	EnvelopeCount         int64  `json:"envelopes"`
	ByteCount             int64  `json:"bytes"`
	// DamagedCount counts the bundles that await their repair, and UnknownCount those of unknown envelopes in the last audit.
	DamagedCount int64 `json:"damaged_bundles"`
	UnknownCount int64 `json:"unknown_bundles"`
	// LagSeconds is the longest time for which an envelope has been due.
	LagSeconds float64 `json:"lag_seconds"`
	// OldestErasureTime is the time of the oldest purge whose bundles are not erased yet, or zero.
	OldestErasureTime time.Time `json:"oldest_erasure_at,omitzero"`
	// Each shard has completed an audit, and a scrub, that started at or after these times.
	AuditTime time.Time `json:"audited_at,omitzero"`
	ScrubTime time.Time `json:"scrubbed_at,omitzero"`
	// FailureCount counts the failed tasks since the nodes started. Error is that of a task whose latest run has failed.
	FailureCount int64  `json:"failures"`
	Error        string `json:"error,omitempty"`
}

// MergeStatuses combines the statuses of disjoint sets of shards. Either may be nil.
func MergeStatuses(first, second *Status) *Status {
	if first == nil || second == nil {
		return cmp.Or(first, second)
	}
	if first.ShardCount == 0 {
		first, second = second, first
	}
	sum := *first
	sum.Attachment, sum.AwaitedArchiveID, sum.Error = cmp.Or(sum.Attachment, second.Attachment), cmp.Or(sum.AwaitedArchiveID, second.AwaitedArchiveID), cmp.Or(sum.Error, second.Error)
	sum.ShardCount += second.ShardCount
	sum.BackfillingShardCount += second.BackfillingShardCount
	sum.EnvelopeCount += second.EnvelopeCount
	sum.ByteCount += second.ByteCount
	sum.DamagedCount += second.DamagedCount
	sum.UnknownCount += second.UnknownCount
	sum.FailureCount += second.FailureCount
	sum.LagSeconds = max(sum.LagSeconds, second.LagSeconds)
	if oldest := second.OldestErasureTime; !oldest.IsZero() && (sum.OldestErasureTime.IsZero() || oldest.Before(sum.OldestErasureTime)) {
		sum.OldestErasureTime = oldest
	}
	if second.ShardCount > 0 && second.AuditTime.Before(sum.AuditTime) {
		sum.AuditTime = second.AuditTime
	}
	if second.ShardCount > 0 && second.ScrubTime.Before(sum.ScrubTime) {
		sum.ScrubTime = second.ScrubTime
	}
	return &sum
}
