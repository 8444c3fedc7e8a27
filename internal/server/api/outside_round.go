package api

import (
	"context"
	"net/http"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

// OutsideRoundOptions lets no answer rest on the clocks or the memory of a site that was suspended or restored as a whole.
type OutsideRoundOptions struct {
	// RequestRound, unless nil, is that of freshness.OutsideChecker.
	RequestRound func(onEnd func()) <-chan struct{}
	// JudgeDeadline is that of clustertime.Clock. It is required with RequestRound.
	JudgeDeadline func(time.Time) (hasPassed, isDisputed bool)
}

// suspensionHorizon is the longest suspension that cannot hide an expiry from a read that would otherwise not cross the
// link, such as a download. It includes the longest lifetime of a link.
const suspensionHorizon = 8 * 24 * time.Hour

// unawaitedRoundInterval is the least time between the rounds of the reads that do not wait.
const unawaitedRoundInterval = 100 * time.Millisecond

// startOutsideRound follows the check of a token or link. It fails if the clocks of two locations disagree on its expiry.
func (c *call) startOutsideRound() error {
	options := c.OutsideRounds
	if options.RequestRound == nil || c.route.access == AccessPublic {
		return nil
	}
	if err := c.checkTokenDeadline(); err != nil {
		return err
	}
	hasPassed, isDisputed := options.JudgeDeadline(c.identity.ExpiresAt.Add(-suspensionHorizon))
	if hasPassed || isDisputed || c.isWriteRequest() || c.overlapsOutsideRound() {
		c.outsideRound = options.RequestRound(nil)
	} else {
		// A round for which no request waits still stops a node that was restored with its memory.
		c.unawaitedRounds.Do(func() { options.RequestRound(nil) })
	}
	return nil
}

func (c *call) isWriteRequest() bool {
	return c.request.Method != http.MethodGet && c.request.Method != http.MethodHead && c.route.pattern != eventsPattern
}

// overlapsOutsideRound is true for the requests that usually cross the link anyway. Their handlers write no result
// before a call of confirmingStore.
func (c *call) overlapsOutsideRound() bool {
	switch c.route.pattern {
	case filesPattern, envelopesPattern, actionsPattern, eventsPattern:
		return true
	case envelopePattern:
		options, _ := parseReadOptions(c.request.RawQuery) // The handler reports the error.
		return c.request.Method == http.MethodGet && !options.IsSession
	default:
		return c.route.pattern == filePattern && c.request.Method == http.MethodPut
	}
}

// confirmAccess precedes the handler.
func (c *call) confirmAccess() error {
	if c.overlapsOutsideRound() {
		return nil
	}
	return problem.MarkNotApplied(c.finishOutsideRound())
}

// finishOutsideRound fails if the token had expired when the request arrived, by the time that the round has found.
func (c *call) finishOutsideRound() error {
	if c.outsideRound == nil {
		return nil
	}
	select {
	case <-c.outsideRound:
	case <-c.ctx.Done():
	}
	select {
	case <-c.outsideRound:
		c.outsideRound = nil
		return c.checkTokenDeadline()
	default:
		return problem.Unavailablef(problem.ReasonTimeout, "no process outside this site has confirmed the time and the state of this node")
	}
}

func (c *call) isDiagnostic() bool {
	return c.route.pattern == "/v1/status" || c.route.pattern == "/v1/admin/status" || c.route.pattern == "/metrics"
}

func (c *call) checkTokenDeadline() error {
	hasPassed, isDisputed := c.OutsideRounds.JudgeDeadline(c.getTokenDeadline())
	// An operator needs the diagnostics to find the wrong clock.
	if !hasPassed && (!isDisputed || c.identity.IsOperator && !c.isWriteRequest() && c.isDiagnostic()) {
		return nil
	}
	expiry := c.identity.ExpiresAt.UTC().Format(time.RFC3339)
	if hasPassed {
		return problem.Errorf(problem.Unauthenticated, "the token or link expired at %s", expiry)
	}
	return problem.Unavailablef(problem.ReasonTimeout, "the clocks of the sites and the witness disagree on whether the token or link expired at %s; set the wrong clocks", expiry)
}

// confirmOutcome returns outcome once the overlapped round has ended.
func (c *call) confirmOutcome(outcome error) error {
	if problem.HasCode(outcome, problem.Unavailable) || problem.HasCode(outcome, problem.Overloaded) {
		return outcome
	}
	switch err := c.finishOutsideRound(); {
	case err == nil:
		return outcome
	case outcome == nil && c.isWriteRequest():
		return problem.Unavailablef(problem.ReasonOutcomeUnknown, "the request may have taken effect, but its result is withheld: %v", err)
	default:
		return err
	}
}

// getTokenDeadline returns the time from which a clock shows that the token had expired when the request arrived.
func (c *call) getTokenDeadline() time.Time { return c.identity.ExpiresAt.Add(time.Since(c.startTime)) }

// confirmingStore passes the results of the requests with overlapsOutsideRound through confirmOutcome.
type confirmingStore struct {
	storeapi.Store
	call *call
}

func (s confirmingStore) addTokenDeadline(options storeapi.WriteOptions) storeapi.WriteOptions {
	if s.call.outsideRound != nil {
		options.TokenDeadline = s.call.getTokenDeadline()
	}
	return options
}

func (s confirmingStore) CreateEnvelope(ctx context.Context, tenant ids.Tenant, request *envelope.Request, staged []storeapi.StagedFile, options storeapi.WriteOptions) (storeapi.Receipt, error) {
	receipt, err := s.Store.CreateEnvelope(ctx, tenant, request, staged, s.addTokenDeadline(options))
	return receipt, s.call.confirmOutcome(err)
}

func (s confirmingStore) ApplyAction(ctx context.Context, key ids.EnvelopeKey, request *envelope.Request, staged []storeapi.StagedFile, options storeapi.WriteOptions) (storeapi.Receipt, error) {
	receipt, err := s.Store.ApplyAction(ctx, key, request, staged, s.addTokenDeadline(options))
	return receipt, s.call.confirmOutcome(err)
}

func (s confirmingStore) PutFile(ctx context.Context, tenant ids.Tenant, content storeapi.FileContent) (storeapi.FileReceipt, error) {
	receipt, err := s.Store.PutFile(ctx, tenant, content)
	return receipt, s.call.confirmOutcome(err)
}

func (s confirmingStore) GetEnvelope(ctx context.Context, key ids.EnvelopeKey, options storeapi.ReadOptions) (storeapi.Record, error) {
	record, err := s.Store.GetEnvelope(ctx, key, options)
	return record, s.call.confirmOutcome(err)
}

func (s confirmingStore) ListEnvelopes(ctx context.Context, tenant ids.Tenant, query storeapi.ListQuery) (storeapi.ListPage, error) {
	page, err := s.Store.ListEnvelopes(ctx, tenant, query)
	return page, s.call.confirmOutcome(err)
}

func (s confirmingStore) ReadFeed(ctx context.Context, tenant ids.Tenant, query storeapi.FeedQuery) (storeapi.FeedPage, error) {
	page, err := s.Store.ReadFeed(ctx, tenant, query)
	return page, s.call.confirmOutcome(err)
}
