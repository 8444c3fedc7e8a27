package api

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"serafin.example/store/internal/base/timing"
	"serafin.example/store/internal/domain/keychange"
	"serafin.example/store/internal/store/auditlog"
)

// exemptConfirmationTimeout is how long a request of an exempt route waits for Options.ConfirmState.
const exemptConfirmationTimeout = 500 * time.Millisecond

// exemptPatterns, and the patterns with sitePatternPrefix, are the diagnostics and the recovery commands. An operator
// needs them at a site without a quorum.
var exemptPatterns = []string{
	"/metrics", "/v1/status", "/v1/admin/status", "/v1/admin/envelopes/{id}/explanation", "/v1/admin/forks",
	"/v1/admin/witness/confirm-disk", keychange.Path, auditlog.Path, profileRoute.Pattern,
}

// confirmState precedes the check of a token or link, which a completed command may have revoked, or whose key it may have added.
func (c *call) confirmState() error {
	if c.ConfirmState == nil || c.route.access == AccessPublic {
		return nil
	}
	defer timing.StartSpan(c.ctx).EndSpan(timing.StageAdmission, 0)
	ctx := c.ctx
	if c.isExemptFromQuorum() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, exemptConfirmationTimeout)
		defer cancel()
	}
	return c.ConfirmState(ctx)
}

// isExemptFromQuorum reports whether the node uses the state that it has if confirmState fails.
func (c *call) isExemptFromQuorum() bool {
	return slices.Contains(exemptPatterns, c.route.pattern) || strings.HasPrefix(c.route.pattern, sitePatternPrefix) || c.isNodeList()
}

func (c *call) isNodeList() bool {
	return c.route.pattern == "/v1/admin/nodes" && c.request.Method == http.MethodGet
}
