// Package backupapi defines the operator endpoints of `serafin backup`, and the record that a repository stores.
package backupapi

import (
	"encoding/hex"
	"fmt"
	"time"

	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
)

// The paths of the endpoints. Messages of backup.proto are sent in their binary encoding, and all others as JSON.
const (
	// ClusterPath returns a Cluster.
	ClusterPath = "/v1/admin/backup"
	// CompletionPath takes a Completion by PUT.
	CompletionPath = ClusterPath + "/completion"
	// ShardsPath and a shard's number return the ScanPage for ScanParameter.
	ShardsPath = ClusterPath + "/shards/"
	// EnvelopesPath and the result of FormatKey return a Record. A PUT restores one, and returns a Comparison.
	EnvelopesPath = ClusterPath + "/envelopes/"
	// PoliciesPath and the result of FormatKey return the custody.Policy of an envelope or a tenant. A PUT adds the active
	// placements of one, and returns the result.
	PoliciesPath = ClusterPath + "/policies/"
	// FileSuffix follows the path of an envelope, and downloads or uploads the file that HashParameter names.
	FileSuffix = "/file"

	// ScanParameter is the query parameter for a ScanRequest in unpadded base64url.
	ScanParameter = "request"
	// ComparisonHeader marks a read that belongs to the comparison of a whole shard. A node with live steps paces those more than others.
	ComparisonHeader = "Serafin-Backup-Comparison"
	// UndecidedPurgeHeader asks for the steps of an envelope instead of 503 if its purge awaits a site that is gone.
	UndecidedPurgeHeader = "Serafin-Backup-Undecided-Purge"
	// VersionHeader has the highest cluster version that the backup program knows. Release 0.3 omits it.
	VersionHeader = "Serafin-Backup-Cluster-Version"
	// CreateOnlyParameter is the query parameter that asks for the final first step of an envelope instead of a fresh read.
	CreateOnlyParameter = "create_only"
	// SignatureParameter is the query parameter without which a Record that has no seal is not restored.
	SignatureParameter = "signature"
	// HashParameter is the query parameter for the SHA-256 of a file.
	HashParameter = "sha256"
)

// Cluster is what a backup or a restore must know before it starts.
type Cluster struct {
	ID         string             `json:"cluster_id"`
	ShardCount int                `json:"shard_count"`
	SealKeys   jose.JSONWebKeySet `json:"seal_keys"`
	// Time is that of the cluster's clock.
	Time time.Time `json:"time"`
	// EarliestTime precedes Time while another location disputes that. Release 0.3 omits it.
	EarliestTime time.Time `json:"earliest_time,omitzero"`
	// IsTimeDisputed means that the true time may be before or after Time. Release 0.3 omits it.
	IsTimeDisputed bool `json:"time_disputed,omitzero"`
	// ClusterVersion is the active one. Release 0.3 omits it.
	ClusterVersion clusterversion.Version `json:"cluster_version,omitempty"`
	// RestoringRepositoryID is empty unless a full restore is unfinished.
	RestoringRepositoryID string `json:"restoring_repository_id,omitempty"`
}

// Completion states that a repository holds every step that was final at StartTime.
type Completion struct {
	StartTime time.Time `json:"start_time"`
}

// Relation describes a live envelope relative to a Record.
type Relation string

// The relations.
const (
	// Missing means that the envelope is unknown, or lacks only later steps of the record.
	Missing Relation = "missing"
	// Present means that the envelope has all steps of the record. For a tombstone it means that the envelope exists.
	Present Relation = "present"
	// Purged means that the cluster has a tombstone.
	Purged Relation = "purged"
	// Diverged means that each has a step that the other lacks.
	Diverged Relation = "diverged"
)

// Comparison is the state of an envelope after a restore. It is never Missing.
type Comparison struct {
	Relation Relation `json:"relation"`
}

// FormatKey returns 66 hexadecimal digits, which sort as the keys do.
func FormatKey(key ids.EnvelopeKey) string { return hex.EncodeToString(key[:]) }

// ParseKey is the inverse of FormatKey.
func ParseKey(text string) (ids.EnvelopeKey, error) {
	decoded, _ := hex.DecodeString(text)
	if key, err := DecodeKey(decoded); err == nil && FormatKey(key) == text {
		return key, nil
	}
	return ids.EnvelopeKey{}, fmt.Errorf("%.80q is not an envelope key of %d lowercase hexadecimal digits", text, 2*ids.EnvelopeKeyLength)
}

// DecodeKey validates the envelope_key of a message.
func DecodeKey(encoded []byte) (ids.EnvelopeKey, error) {
	if len(encoded) != ids.EnvelopeKeyLength || ids.EnvelopeKey(encoded).GetOrigin() > ids.SiteB {
		return ids.EnvelopeKey{}, fmt.Errorf("%.40x is not an envelope key", encoded)
	}
	return ids.EnvelopeKey(encoded), nil
}
