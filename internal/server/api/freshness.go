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

// confirmState precedes the check of a token or link, which a completed command may have revoked.
func (c *call) confirmState() error {
	pattern := c.route.pattern
	if c.ConfirmState == nil || c.route.access == AccessPublic {
		return nil
	}
	defer timing.StartSpan(c.ctx).EndSpan(timing.StageAdmission, 0)
	if !slices.Contains(exemptPatterns, pattern) && !strings.HasPrefix(pattern, sitePatternPrefix) && !c.isNodeList() {
		return c.ConfirmState(c.ctx)
	}
	ctx, cancel := context.WithTimeout(c.ctx, exemptConfirmationTimeout)
	defer cancel()
	_ = c.ConfirmState(ctx) // Without a quorum, the node uses the state that it has.
	return nil
}

func (c *call) isNodeList() bool {
	return c.route.pattern == "/v1/admin/nodes" && c.request.Method == http.MethodGet
}
