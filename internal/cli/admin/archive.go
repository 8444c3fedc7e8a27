package admin

import (
	"context"
	"fmt"
	"io"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/domain/archiveapi"
)

// auditFailureTimeout is how long AuditArchive waits while the archive reports an error.
const auditFailureTimeout = time.Minute

// ArchiveOperator runs the procedures on one site's archive.
type ArchiveOperator struct {
	client *clusterclient.AdminClient
	site   ids.Site
	urls   []string
	output io.Writer
}

// NewArchiveOperator uses the operator token of cluster, and its nodes of siteName unless urls is not empty.
func NewArchiveOperator(cluster *clusterfile.File, siteName string, urls []string, output io.Writer) (*ArchiveOperator, error) {
	site, err := ids.ParseSite(siteName)
	if err != nil {
		return nil, err
	}
	if len(urls) == 0 {
		urls = cluster.GetURLs(siteName)
	}
	client, err := clusterclient.NewAdminClient(cluster, cluster.OperatorToken)
	return &ArchiveOperator{client, site, urls, output}, err
}

func postToArchive[Response any](ctx context.Context, o *ArchiveOperator, path string, body any) (*Response, error) {
	return clusterclient.CallAnyNode[Response](ctx, o.client, o.urls, path+"?site="+o.site.String(), body)
}

// AttachArchive attaches an archive, or changes the settings of the attached one.
func (o *ArchiveOperator) AttachArchive(ctx context.Context, request archiveapi.AttachRequest) error {
	attached, err := postToArchive[archiveapi.Attachment](ctx, o, archiveapi.AttachPath, request)
	if err == nil && attached.ID == "" {
		err = clusterclient.ErrChangeNotShown
	}
	if err != nil {
		return fmt.Errorf("attach the archive of site %s: %w", o.site, err)
	}
	fmt.Fprintf(o.output, "Site %s has archive %s at %s: archive_after %s, evict %t.\n", o.site, attached.ID, attached.Location, attached.ArchiveAfter, attached.IsEvictionEnabled)
	return nil
}

// ConfirmLoss makes a rebuilt site stop waiting for its former archive.
func (o *ArchiveOperator) ConfirmLoss(ctx context.Context) error {
	confirmation, err := postToArchive[archiveapi.LossConfirmation](ctx, o, archiveapi.ConfirmLossPath, archiveapi.LossConfirmation{IsConfirmed: true})
	if err == nil && !confirmation.IsConfirmed {
		err = clusterclient.ErrChangeNotShown
	}
	if err != nil {
		return fmt.Errorf("confirm the loss of the archive of site %s: %w", o.site, err)
	}
	fmt.Fprintf(o.output, "Site %s no longer waits for its former archive.\n", o.site)
	return nil
}

// archiveReport is a part of diagnostics.Report.
type archiveReport struct {
	Sites [2]struct {
		Archive *archiveapi.Status `json:"archive"`
	} `json:"sites"`
}

// GetStatus fails if the site has no archive.
func (o *ArchiveOperator) GetStatus(ctx context.Context) (*archiveapi.Status, error) {
	report, err := clusterclient.GetFromAnyNode[archiveReport](ctx, o.client, o.urls, "/v1/admin/status")
	if err != nil {
		return nil, err
	}
	if status := report.Sites[o.site].Archive; status != nil {
		return status, nil
	}
	return nil, fmt.Errorf("site %s reports no archive", o.site)
}

// AuditArchive starts an audit, and returns the status at its end.
func (o *ArchiveOperator) AuditArchive(ctx context.Context, includesScrub bool) (*archiveapi.Status, error) {
	reply, err := postToArchive[archiveapi.AuditReply](ctx, o, archiveapi.AuditPath, archiveapi.AuditRequest{IncludesScrub: includesScrub})
	if err != nil {
		return nil, fmt.Errorf("start the audit at site %s: %w", o.site, err)
	}
	fmt.Fprintf(o.output, "Site %s audits its archive, and continues if this command is interrupted.\n", o.site)
	for lastSuccessTime := time.Now(); ; {
		status, err := o.GetStatus(ctx)
		if err == nil && !status.AuditTime.Before(reply.RequestTime) && (!includesScrub || !status.ScrubTime.Before(reply.RequestTime)) {
			fmt.Fprintf(o.output, "The audit is complete: %d envelopes, %d bundles await their repair, %d belong to unknown envelopes.\n",
				status.EnvelopeCount, status.DamagedCount, status.UnknownCount)
			return status, nil
		}
		if err == nil && status.Error != "" {
			err = fmt.Errorf("the archive of site %s fails: %s", o.site, status.Error)
		}
		if err == nil {
			lastSuccessTime = time.Now()
		} else if time.Since(lastSuccessTime) > auditFailureTimeout {
			return nil, err
		}
		if err := clock.Sleep(ctx, time.Second); err != nil {
			return nil, err
		}
	}
}
