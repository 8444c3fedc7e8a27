package shard

// A subscription holds the feed watches of all tenants of one node. An idle watch needs no renewal of its own, so the
// calls of idle long polls do not grow with the number of tenants.

import (
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
)

// MaxAddedWatches bounds the time for which one SubscriptionRequest occupies the leader.
const MaxAddedWatches = 256

type feedSubscription struct {
	// tenantsByWatchID has the watches that have not ended, and endedWatchIDs those that the next wait returns.
	tenantsByWatchID map[uint64]ids.Tenant
	endedWatchIDs    []uint64
	waitCount        uint64
	// reply answers the present wait at deadline. While it is nil, the subscription expires at deadline.
	reply    func(*Reply)
	deadline time.Time
}

type subscribedWatch struct {
	subscriptionID, watchID uint64
}

// subscriptionTable is part of a feedServer. The zero value is ready for use.
type subscriptionTable struct {
	subscriptions map[uint64]*feedSubscription
	// idleWatches holds the watches that only a new step of their tenant can end. The others are in feedServer.replies.
	idleWatches map[ids.Tenant][]subscribedWatch
	watchCount  int
	// nextCheckTime is the earliest deadline of a subscription, or the zero time if one may have a reply.
	nextCheckTime time.Time
}

func newSubscriptionReply(answer *SubscriptionReply) *Reply {
	return &Reply{FeedPage: &FeedPage{Subscription: answer}}
}

// serveSubscription runs once the leadership is confirmed.
func (f *feedServer) serveSubscription(request *SubscriptionRequest, reply func(*Reply)) {
	if f.isStopped || !f.confirmer.canServe() || len(request.AddedWatches) > MaxAddedWatches {
		reply(&Reply{IsRefused: true})
		return
	}
	if f.subscriptions == nil {
		f.subscriptions, f.idleWatches = map[uint64]*feedSubscription{}, map[ids.Tenant][]subscribedWatch{}
	}
	found, deadline := f.subscriptions[request.SubscriptionId], f.environment.GetTime().Add(FeedWatchTimeout)
	if found == nil && request.IsNew {
		found = &feedSubscription{tenantsByWatchID: map[uint64]ids.Tenant{}, deadline: deadline}
		f.subscriptions[request.SubscriptionId], f.nextCheckTime = found, time.Time{}
	}
	switch {
	case found == nil || request.IsWait && request.WaitCount != found.waitCount:
		reply(newSubscriptionReply(&SubscriptionReply{IsUnknown: true}))
	case request.IsWait:
		found.waitCount, found.reply, found.deadline, f.nextCheckTime = found.waitCount+1, reply, deadline, time.Time{}
	default:
		for _, watchID := range request.RemovedWatchIds {
			f.removeSubscribedWatch(subscribedWatch{request.SubscriptionId, watchID})
		}
		for _, added := range request.AddedWatches {
			f.addSubscribedWatch(subscribedWatch{request.SubscriptionId, added.Id}, added.Request)
		}
		reply(newSubscriptionReply(&SubscriptionReply{}))
	}
}

// addSubscribedWatch ends a watch that it cannot hold. The node then reads the shard, and adds it again.
func (f *feedServer) addSubscribedWatch(watch subscribedWatch, encoded []byte) {
	request, tenant := &FeedRequest{}, ids.Tenant{}
	isValid := request.UnmarshalVT(encoded) == nil && request.isValid()
	copy(tenant[:], request.Tenant)
	f.removeSubscribedWatch(watch)
	f.subscriptions[watch.subscriptionID].tenantsByWatchID[watch.watchID] = tenant
	switch f.watchCount++; {
	case !isValid || f.watchCount > maxFeedWatches:
		f.endSubscribedWatch(watch)
	case f.isCursorAtEnd(request):
		f.idleWatches[tenant] = append(f.idleWatches[tenant], watch)
	case f.pages.isPaused(tenant, f.environment.GetTime()):
		f.endSubscribedWatch(watch)
	default:
		f.startFeedWatch(request, func(*Reply) { f.endSubscribedWatch(watch) })
	}
}

// isCursorAtEnd reports whether the cursor has delivered every row of its tenant, and lies within both logs.
func (f *feedServer) isCursorAtEnd(request *FeedRequest) bool {
	for site, logEnd := range f.getLogEnds() {
		position := request.AfterPositions[site]
		if position > logEnd || len(scanFeedRows(f.machine.storage, ids.Tenant(request.Tenant), ids.Site(site), position, 1)) > 0 {
			return false
		}
	}
	hasPurges := func(deferred *DeferredPurges) bool { return deferred.GetFirstPosition() != 0 }
	return !slices.ContainsFunc(request.DeferredPurges, hasPurges) && len(request.Ranges.GetRanges()) == 0
}

// removeSubscribedWatch returns the watch's subscription, or nil if either has ended.
func (f *feedServer) removeSubscribedWatch(watch subscribedWatch) *feedSubscription {
	owner := f.subscriptions[watch.subscriptionID]
	if owner == nil {
		return nil
	}
	tenant, isFound := owner.tenantsByWatchID[watch.watchID]
	if !isFound {
		return nil
	}
	delete(owner.tenantsByWatchID, watch.watchID)
	f.watchCount--
	if f.idleWatches[tenant] = slices.DeleteFunc(f.idleWatches[tenant], func(idle subscribedWatch) bool { return idle == watch }); len(f.idleWatches[tenant]) == 0 {
		delete(f.idleWatches, tenant)
	}
	return owner
}

func (f *feedServer) endSubscribedWatch(watch subscribedWatch) {
	if owner := f.removeSubscribedWatch(watch); owner != nil {
		owner.endedWatchIDs, f.nextCheckTime = append(owner.endedWatchIDs, watch.watchID), time.Time{}
	}
}

// activateIdleWatches turns the idle watches that result may concern into ordinary ones.
func (f *feedServer) activateIdleWatches(result *outcome) {
	for _, step := range result.writtenSteps {
		f.activateTenantWatches(step.tenant)
	}
	if result.hasRemovedSteps {
		for tenant := range f.idleWatches {
			f.activateTenantWatches(tenant)
		}
	}
}

func (f *feedServer) activateTenantWatches(tenant ids.Tenant) {
	for _, watch := range f.idleWatches[tenant] {
		f.holdWatch(tenant, func(*Reply) { f.endSubscribedWatch(watch) })
	}
	delete(f.idleWatches, tenant)
}

// observeExpressCopy makes the tenant's long polls read the shard again, so that their has_more covers the copy.
func (f *feedServer) observeExpressCopy(stored *ExpressCopy) {
	if stored.Position > f.protocol.MirrorPosition {
		f.loadExpressPositions().addCopy(stored)
	}
	tenant := ids.EnvelopeKey(stored.EnvelopeKey).GetTenant()
	f.activateTenantWatches(tenant)
	f.endWatches(tenant)
}

// advanceSubscriptions answers the waits that are due, and drops the subscriptions that no node awaits.
func (f *feedServer) advanceSubscriptions() {
	if len(f.subscriptions) == 0 || !f.isDue(f.nextCheckTime) {
		return
	}
	f.nextCheckTime = f.now.Add(FeedWatchTimeout)
	for id, each := range f.subscriptions {
		switch isDue := f.isDue(each.deadline); {
		case each.reply != nil && (isDue || len(each.endedWatchIDs) > 0):
			reply, answer := each.reply, &SubscriptionReply{EndedWatchIds: each.endedWatchIDs}
			each.reply, each.endedWatchIDs, each.deadline = nil, nil, f.now.Add(FeedWatchTimeout)
			reply(newSubscriptionReply(answer))
		case isDue:
			for watchID := range each.tenantsByWatchID {
				f.removeSubscribedWatch(subscribedWatch{id, watchID})
			}
			delete(f.subscriptions, id)
		case each.deadline.Before(f.nextCheckTime):
			f.nextCheckTime = each.deadline
		}
	}
	f.isDue(f.nextCheckTime)
}
