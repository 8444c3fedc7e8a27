package client

import (
	"context"
	"net/http"
)

// ConfirmWitnessDisk states that the restarted witness has the disk on which it last ran, so that it may
// grant without hearing from both sites. Any node of either site relays it. It requires an operator's token.
// It fails with CodeInvalidTransition if the witness's machine has rebooted, because a restored copy would look the same.
func (c *Client) ConfirmWitnessDisk(ctx context.Context) error {
	return c.send(ctx, &call{method: http.MethodPost, path: "/v1/admin/witness/confirm-disk"})
}

// ConfirmNewestWitnessDisk is ConfirmWitnessDisk, and also states that the witness's machine was not restored from a copy.
func (c *Client) ConfirmNewestWitnessDisk(ctx context.Context) error {
	return c.send(ctx, &call{method: http.MethodPost, path: "/v1/admin/witness/confirm-disk", query: "confirm_newest_disks=true"})
}
