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
	sites []*sitePool
}

// uploadDocuments uploads the documents that have content, for a request that names them by hash. It makes request
// repeat a single_site upload before its first attempt at another site, which may be unable to fetch the file.
func (c *Client) uploadDocuments(ctx context.Context, documents []File, request *call) error {
	var uploads []*singleSiteUpload
	for _, document := range selectInlineFiles(documents) {
		receipt, upload, err := c.sendUpload(ctx, "", document)
		if err != nil {
			return fmt.Errorf("upload document %q: %w", document.Name, err)
		}
		if receipt.Durability == SingleSite {
			uploads = append(uploads, &singleSiteUpload{name: document.Name, call: upload, sites: []*sitePool{upload.site.pool}})
		}
	}
	request.prepareAttempt = func(ctx context.Context, target *node) error {
		for _, upload := range uploads {
			if slices.Contains(upload.sites, target.site) {
				continue
			}
			upload.call.stallCount = request.stallCount
			if err := c.runAttempt(ctx, target, upload.call); err != nil {
				return fmt.Errorf("upload document %q: %w", upload.name, err)
			}
			upload.sites, request.hasAdvanced = append(upload.sites, target.site), true
		}
		return nil
	}
	return nil
}
