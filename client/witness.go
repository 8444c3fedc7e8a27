package client

import (
	"context"
	"net/http"
)

// ConfirmWitnessDisk states that the restarted witness has the disk on which it last ran, so that it may
// grant without hearing from both sites. Any node of either site relays it. It requires an operator's token.
func (c *Client) ConfirmWitnessDisk(ctx context.Context) error {
	return c.send(ctx, &call{method: http.MethodPost, path: "/v1/admin/witness/confirm-disk"})
}
