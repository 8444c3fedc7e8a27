package client

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"time"
)

// ErrNoArchive is the error of GetArchiveStatus for a site that neither has nor awaits an archive.
var ErrNoArchive = errors.New("the site reports no archive")

// ArchiveSettings attaches an archive, or changes the attached one. A nil or empty field keeps its value.
type ArchiveSettings struct {
	// Location is an absolute path on the nodes, or s3://BUCKET/PREFIX.
	Location string `json:"location,omitzero"`
	// CredentialsFile is an absolute path on the nodes.
	CredentialsFile string `json:"credentials_file,omitzero"`
	// ArchiveAfter is the time from an envelope's last step to its archiving, as time.Duration.String returns it.
	ArchiveAfter string `json:"archive_after,omitzero"`
	// IsEvictionEnabled deletes the hot copies of archived files.
	IsEvictionEnabled *bool `json:"evict,omitzero"`
	// Replaces allows a location that is not the attached archive, or that has objects and no identity.
	Replaces bool `json:"replace,omitzero"`
}

// ArchiveAttachment describes the archive of a site.
type ArchiveAttachment struct {
	ID                string `json:"id"`
	Location          string `json:"location"`
	CredentialsFile   string `json:"credentials_file,omitzero"`
	ArchiveAfter      string `json:"archive_after"`
	IsEvictionEnabled bool   `json:"evict"`
}

// ArchiveStatus is the progress of a site's archive.
type ArchiveStatus struct {
	// Attachment is nil while the site only awaits the archive AwaitedID, which it had before its rebuild.
	Attachment            *ArchiveAttachment `json:"attachment,omitzero"`
	AwaitedID             string             `json:"awaited_id,omitzero"`
	BackfillingShardCount int                `json:"backfilling_shards"`
	EnvelopeCount         int64              `json:"envelopes"`
	ByteCount             int64              `json:"bytes"`
	// DamagedCount counts the bundles that await their repair, and UnknownCount those of unknown envelopes in the last audit.
	DamagedCount int64 `json:"damaged_bundles"`
	UnknownCount int64 `json:"unknown_bundles"`
	// LagSeconds is the longest time for which an envelope has been due.
	LagSeconds float64 `json:"lag_seconds"`
	// Each shard has completed an audit, and a scrub, that started at or after these times.
	AuditTime time.Time `json:"audited_at,omitzero"`
	ScrubTime time.Time `json:"scrubbed_at,omitzero"`
	// Error is that of a task whose latest run has failed.
	Error string `json:"error,omitzero"`
}

// AttachArchive is `serafin archive attach`. Like the other calls on an archive, it requires an operator's token, and never
// fails over to the other site.
func (c *Client) AttachArchive(ctx context.Context, site string, settings ArchiveSettings) (ArchiveAttachment, error) {
	return sendArchiveCommand[ArchiveAttachment](ctx, c, site, "attach", settings, "id")
}

// StartArchiveAudit returns at once. The audit is complete when ArchiveStatus.AuditTime, and with includesScrub also ScrubTime, is not before requestTime.
func (c *Client) StartArchiveAudit(ctx context.Context, site string, includesScrub bool) (requestTime time.Time, err error) {
	type response struct {
		RequestTime time.Time `json:"requested_at"`
	}
	result, err := sendArchiveCommand[response](ctx, c, site, "audit", map[string]bool{"scrub": includesScrub}, "requested_at")
	return result.RequestTime, err
}

// ConfirmArchiveLoss makes a rebuilt site stop waiting for its former archive.
func (c *Client) ConfirmArchiveLoss(ctx context.Context, site string) error {
	const member = "confirm_data_loss"
	_, err := sendArchiveCommand[struct{}](ctx, c, site, "confirm-loss", map[string]bool{member: true}, member)
	return err
}

// GetArchiveStatus fails with ErrNoArchive if the site has none.
func (c *Client) GetArchiveStatus(ctx context.Context, site string) (ArchiveStatus, error) {
	restricted, err := c.RestrictToSite(site)
	if err != nil {
		return ArchiveStatus{}, err
	}
	type response struct {
		Sites []struct {
			Name    string         `json:"site"`
			Archive *ArchiveStatus `json:"archive"`
		} `json:"sites"`
	}
	report, err := sendForJSON[response](ctx, restricted, &call{method: http.MethodGet, path: "/v1/admin/status", requiredMember: "sites"})
	if err != nil {
		return ArchiveStatus{}, err
	}
	for _, reported := range report.Sites {
		if reported.Name == site && reported.Archive != nil {
			return *reported.Archive, nil
		}
	}
	return ArchiveStatus{}, ErrNoArchive
}

func sendArchiveCommand[Result any](ctx context.Context, c *Client, site, command string, request any, requiredMember string) (result Result, err error) {
	restricted, err := c.RestrictToSite(site)
	if err != nil {
		return result, err
	}
	body, err := newJSONBody(request)
	if err != nil {
		return result, err
	}
	return sendForJSON[Result](ctx, restricted, &call{
		method: http.MethodPost, path: "/v1/admin/archive/" + command, query: url.Values{"site": {site}}.Encode(), body: body, requiredMember: requiredMember,
	})
}
