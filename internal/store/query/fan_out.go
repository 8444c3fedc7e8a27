package query

import (
	"context"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/flow/admission"
)

// A page of a list or of the feed calls every shard. Those calls queue with the signers' on the leaders.
const (
	callCost = 2 * admission.RowCost
	// maxSurveyRowCount bounds the rows that a node reads for one survey, which is not paced.
	maxSurveyRowCount = 400
	// maxPageHoldTime is how long a page counts as in progress. It takes longer if it waits for an election or a failover.
	maxPageHoldTime = 250 * time.Millisecond
	// maxCallHoldTime spreads the calls of the admitted pages. A call takes longer if it waits for the peer site, or is a watch.
	maxCallHoldTime = 2 * time.Millisecond
)

// startFanOut waits for the tenant's turn to read up to rowLimit rows from all shards. endFanOut takes the number that was read.
func (s *Service) startFanOut(ctx context.Context, tenant ids.Tenant, rowLimit, surveyCount int) (endFanOut func(rowCount int), err error) {
	controller, account := s.options.Admission, admission.Account{Tenant: tenant, Class: admission.ClassBulk}
	cost := int64(rowLimit*admission.RowCost) + int64(surveyCount)*admission.ComputeSurveyCost(s.options.CountNodes(), s.options.ShardCount)
	if err := controller.Throttle.AdmitCost(ctx, account, cost); err != nil {
		return nil, err
	}
	permit, err := controller.Pages.AcquirePermit(ctx, account, int64(rowLimit*admission.RowCost+s.options.ShardCount*callCost))
	if err != nil {
		controller.Throttle.SettlePage(tenant, cost, 0)
		return nil, err
	}
	releasePermit := permit.ReleaseWithin(maxPageHoldTime)
	return func(rowCount int) {
		releasePermit()
		controller.Throttle.SettlePage(tenant, cost, cost-int64(max(rowLimit-rowCount, 0)*admission.RowCost))
	}, nil
}

// startFanOutCall waits for the tenant's turn to call one shard.
func (s *Service) startFanOutCall(ctx context.Context, tenant ids.Tenant) (endCall func(), err error) {
	permit, err := s.options.Admission.PageCalls.WaitForPermit(ctx, admission.Account{Tenant: tenant, Class: admission.ClassBulk}, 1)
	if err != nil {
		return nil, err
	}
	return permit.ReleaseWithin(maxCallHoldTime), nil
}

// canSurvey reports whether a page that reads up to shardLimit rows per shard may start with a survey.
func (s *Service) canSurvey(shardLimit uint32) bool {
	return s.options.Shards.CanSurvey() && int(shardLimit)*s.options.ShardCount <= maxSurveyRowCount*s.options.CountNodes()
}
