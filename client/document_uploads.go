package client

import (
	"context"
	"fmt"
	"slices"
)

// singleSiteUpload is an upload whose receipt was single_site.
type singleSiteUpload struct {
	name string
	call *call
	// sites have stored the file.
	sites []attemptSite
}

// isStoredAt takes the destination of the request's previous attempt, whose answer shows the site that a load balancer selects.
func (u *singleSiteUpload) isStoredAt(pool *sitePool, previous attemptSite) bool {
	if previous.pool == pool && previous.answeringName != "" {
		return slices.Contains(u.sites, previous)
	}
	return slices.ContainsFunc(u.sites, func(site attemptSite) bool { return site.pool == pool })
}

// uploadDocuments uploads the documents that have content, for a request that names them by hash. It makes request
// repeat a single_site upload before an attempt at another site, which may be unable to fetch the file.
func (c *Client) uploadDocuments(ctx context.Context, documents []File, request *call) error {
	var uploads []*singleSiteUpload
	for _, document := range selectInlineFiles(documents) {
		receipt, upload, err := c.sendUpload(ctx, "", document)
		if err != nil {
			return fmt.Errorf("upload document %q: %w", document.Name, err)
		}
		if receipt.Durability == SingleSite {
			uploads = append(uploads, &singleSiteUpload{name: document.Name, call: upload, sites: []attemptSite{upload.site}})
		}
	}
	request.prepareAttempt = func(ctx context.Context, target *node) error {
		for _, upload := range uploads {
			if upload.isStoredAt(target.site, request.site) {
				continue
			}
			upload.call.stallCount = request.stallCount
			if err := c.runAttempt(ctx, target, upload.call); err != nil {
				return fmt.Errorf("upload document %q: %w", upload.name, err)
			}
			if !slices.Contains(upload.sites, upload.call.site) {
				upload.sites, request.hasAdvanced = append(upload.sites, upload.call.site), true
			}
		}
		return nil
	}
	return nil
}
