package workload

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

const (
	maxPageSize = 1000
	// A list of the workload reads up to maxListPageCount pages of up to maxListPageSize items.
	maxListPageCount, maxListPageSize = 4, 8
	// A consumer of the feed rests for feedInterval between pages.
	feedInterval = 50 * time.Millisecond
	// livePollTime and auditPollTime are the wait_seconds of the workload and of the audit.
	livePollTime, auditPollTime = time.Second, 2 * time.Second
	statusInterval              = 100 * time.Millisecond
)

// feedChain is the position of a consumer of the change feed.
type feedChain struct{ tenant, passID, cursor string }

// readPage makes one attempt, and advances the cursor if it succeeds.
func (c *feedChain) readPage(ctx context.Context, recorder *history.Recorder, target history.Target, limit int, wait time.Duration) *history.Operation {
	operation := recorder.ReadEvents(ctx, target, c.passID, client.EventQuery{Cursor: c.cursor, Limit: limit, Wait: wait})
	if operation.Page.NextCursor != "" {
		c.cursor = operation.Page.NextCursor
	}
	return operation
}

// openFeed skips the events of earlier runs on the cluster.
func (t *task) openFeed(tenant string) (chain *feedChain, isOpen bool) {
	chain = &feedChain{tenant, t.recorder.NewID(), client.CursorNow}
	for chain.readPage(t.ctx, t.recorder, t.recorder.PickTarget(tenant, t.pickSite()), 1, 0).IsRetryable() && history.Sleep(t.retryContext, feedInterval) {
	}
	return chain, chain.cursor != client.CursorNow
}

// followFeed reads each page at a random node, and often reads the envelope of its last event at the other site.
func (t *task) followFeed(chain *feedChain) {
	for history.Sleep(t.retryContext, feedInterval) {
		operation := chain.readPage(t.ctx, t.recorder, t.recorder.PickTarget(chain.tenant, t.pickSite()), 1+t.random.IntN(maxPageSize), livePollTime)
		if items := operation.Page.Items; len(items) > 0 && t.recorder.IsOwnID(items[len(items)-1].ExternalID) {
			t.recorder.ReadEnvelope(t.ctx, t.recorder.PickTarget(chain.tenant, history.GetPeerSite(operation.Site)), items[len(items)-1].EnvelopeID, 0)
		}
	}
}

func (t *task) pollStatus(site string) {
	for history.Sleep(t.retryContext, statusInterval*time.Duration(t.costDivisor)) {
		t.recorder.ReadStatus(t.ctx, t.recorder.PickTarget(t.pickTenant(), site))
	}
}

// listEnvelopes reads a list that should have a known envelope, each page at a random site.
func (t *task) listEnvelopes() {
	known, isFound := pickSkewed(t.pool, t.random, &t.pool.all)
	if !isFound {
		return
	}
	t.readList(known.tenant, pickUniform(t.random, []client.ListQuery{
		{ExternalID: known.externalID}, {PendingEmail: known.parties[0].Email}, {BulkSendID: known.bulkSendID}, {Status: client.StatusSent},
		{ExternalID: known.externalID, Status: client.StatusCompleted}, {PartyEmail: known.parties[0].Email},
		{PartyEmail: known.parties[0].Email, Status: client.StatusSent}, {PartyEmail: NewParties(2)[1].Email, ExternalID: known.externalID},
	}))
}

func (t *task) readList(tenant string, query client.ListQuery) {
	query.Limit = 1 + t.random.IntN(maxListPageSize)
	passID := t.recorder.NewID()
	for range maxListPageCount {
		page := t.recorder.ListEnvelopes(t.ctx, t.recorder.PickTarget(tenant, t.pickSite()), passID, query).Page
		if query.Cursor = page.NextCursor; query.Cursor == "" {
			return
		}
	}
}

// AuditPages reads each feed that the workload has followed to its end, and again from its start at each site.
// It also lists all envelopes of that feed's tenant at each site. timeout bounds the retries of one request.
func AuditPages(ctx context.Context, recorder *history.Recorder, timeout time.Duration) {
	defer recorder.ReportProgress(ctx, "the audit of feeds and lists")()
	a := &auditor{recorder: recorder, timeout: timeout}
	var group errgroup.Group
	followed := map[string]*feedChain{}
	for _, operation := range recorder.GetHistory().Operations {
		if operation.Kind != history.Feed || operation.IsAudit || operation.Page.NextCursor == "" {
			continue
		}
		if followed[operation.Tenant] == nil {
			for _, site := range history.Sites {
				group.Go(func() error {
					a.auditFeed(ctx, site, &feedChain{operation.Tenant, recorder.NewID(), operation.Page.NextCursor})
					a.auditList(ctx, site, operation.Tenant)
					return nil
				})
			}
		}
		followed[operation.Tenant] = &feedChain{operation.Tenant, operation.Page.PassID, operation.Page.NextCursor}
	}
	for _, chain := range followed {
		a.auditFeed(ctx, history.Sites[0], chain)
	}
	_ = group.Wait() // Failures are in the history.
}

// auditFeed also gives up after the timeout if other clients of the tenant keep adding events.
func (a *auditor) auditFeed(ctx context.Context, site string, chain *feedChain) {
	for start := time.Now(); time.Since(start) < a.timeout; {
		operation := a.retryAttempts(ctx, chain.tenant, site, func(target history.Target) *history.Operation {
			return chain.readPage(ctx, a.recorder, target, maxPageSize, auditPollTime)
		})
		if operation.Page.IsLast || operation.Page.NextCursor == "" {
			return
		}
	}
}

// auditList gives up after the timeout, because the tenant may have any number of older envelopes.
func (a *auditor) auditList(ctx context.Context, site, tenant string) {
	passID, query := a.recorder.NewID(), client.ListQuery{Limit: maxPageSize}
	for start := time.Now(); time.Since(start) < a.timeout; {
		operation := a.retryAttempts(ctx, tenant, site, func(target history.Target) *history.Operation {
			return a.recorder.ListEnvelopes(ctx, target, passID, query)
		})
		if query.Cursor = operation.Page.NextCursor; query.Cursor == "" {
			return
		}
	}
}
