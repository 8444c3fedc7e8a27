package client

import (
	"context"
	"net/http"
	"net/url"
)

// RequestRecovery states, for the next 3 s, that the missing disks of site will not return. It returns one
// sentence for each thing that the site still waits for; repeat it until there is none. It requires an operator's token.
// It fails with CodeInvalidTransition, and gives up nothing, if the site may have acknowledged steps that no present copy has.
func (c *Client) RequestRecovery(ctx context.Context, site string) (waits []string, err error) {
	return c.sendRecoveryRequest(ctx, site, url.Values{"site": {site}})
}

// RequestRecoveryOnNewestDisks is RequestRecovery, and also states that no node runs on a restored copy, as after a power loss.
// It still fails if there is evidence of a loss.
func (c *Client) RequestRecoveryOnNewestDisks(ctx context.Context, site string) (waits []string, err error) {
	return c.sendRecoveryRequest(ctx, site, url.Values{"site": {site}, "confirm_newest_disks": {"true"}})
}

// RequestRecoveryWithDataLoss is RequestRecovery, but gives up the steps that no present copy has. Their envelopes can be signed and sealed again.
func (c *Client) RequestRecoveryWithDataLoss(ctx context.Context, site string) (waits []string, err error) {
	return c.sendRecoveryRequest(ctx, site, url.Values{"site": {site}, "confirm_data_loss": {"true"}})
}

func (c *Client) sendRecoveryRequest(ctx context.Context, site string, query url.Values) (waits []string, err error) {
	restricted, err := c.RestrictToSite(site)
	if err != nil {
		return nil, err
	}
	type response struct {
		Waits []string `json:"waits"`
	}
	result, err := sendForJSON[response](ctx, restricted, &call{method: http.MethodPost, path: "/v1/admin/site/recover", requiredMember: "waits", query: query.Encode()})
	return result.Waits, err
}
