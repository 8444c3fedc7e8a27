package client

import (
	"context"
	"net/http"
	"net/url"
)

// RequestRecovery states, for the next 3 s, that the missing disks of site will not return. It returns one
// sentence for each thing that the site still waits for; repeat it until there is none. It requires an operator's token.
func (c *Client) RequestRecovery(ctx context.Context, site string) (waits []string, err error) {
	restricted, err := c.RestrictToSite(site)
	if err != nil {
		return nil, err
	}
	type response struct {
		Waits []string `json:"waits"`
	}
	result, err := sendForJSON[response](ctx, restricted, &call{method: http.MethodPost, path: "/v1/admin/site/recover", requiredMember: "waits", query: url.Values{"site": {site}}.Encode()})
	return result.Waits, err
}
