package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/history"
)

type operation = history.Operation

// index arranges a history for the checks. Every list of operations is in order of Start.
type index struct {
	*history.History
	envelopes []*envelope
	// attempts holds the operations of each request, by its ID.
	attempts map[string][]*operation
	// createGroups holds the creates that share an idempotency key.
	createGroups map[createKey][]*operation
	// statuses holds the successful reads of the status.
	statuses []*operation
	// envelopesByName also has an entry for each id that was requested as another tenant.
	envelopesByName map[envelopeName]*envelope
	retentions      map[tenantFile][]retention
}

type createKey struct {
	tenant, key string
	rowNumber   int
}

type envelopeName struct{ tenant, id string }

type envelope struct {
	envelopeName
	// operations also has a copy of each page that names the envelope, with only that item.
	operations []*operation
	// create is the request of step 1, or nil if it is unknown.
	create *history.Request
	// steps is the longest audit trail that was read.
	steps []history.Step
	// states[v] is the state at version v. It is empty if steps is, or if their create request is unknown.
	states []state
	// isComplete is true if steps ends in a terminal step, or with the final audit and cannot expire later.
	isComplete bool
	// purgeStart is the start of the first purge that may have applied, or history.Forever.
	purgeStart time.Duration
	// lastAudits holds the last read of the audit at each site.
	lastAudits map[string]*operation
	// timeline is the result of linearize.
	timeline []placement
}

func newIndex(recorded *history.History) *index {
	sorted := *recorded
	sorted.Operations = slices.SortedStableFunc(slices.Values(recorded.Operations), func(a, b *operation) int { return cmp.Compare(a.Start, b.Start) })
	x := &index{History: &sorted, attempts: map[string][]*operation{}, createGroups: map[createKey][]*operation{}, envelopesByName: map[envelopeName]*envelope{}}
	for _, o := range x.Operations {
		if o.Request != nil {
			x.attempts[o.Request.ID] = append(x.attempts[o.Request.ID], o)
		}
		if o.Kind == history.Create {
			key := createKey{o.Tenant, o.Request.Key, o.Request.RowNumber}
			x.createGroups[key] = append(x.createGroups[key], o)
		}
		if o.EnvelopeID != "" {
			x.addToEnvelope(o)
		}
		if o.SiteStatus != nil {
			x.statuses = append(x.statuses, o)
		}
		if o.Page != nil {
			x.addItems(o)
		}
	}
	for _, e := range x.envelopes {
		x.loadSteps(e)
		e.timeline = x.linearize(e)
	}
	x.retentions = x.listRetentions()
	return x
}

func (x *index) addItems(o *operation) {
	for position, item := range o.Page.Items {
		single := *o
		single.EnvelopeID, single.Page = item.EnvelopeID, &history.Page{PassID: o.Page.PassID, Filter: o.Page.Filter, Items: o.Page.Items[position : position+1]}
		x.addToEnvelope(&single)
	}
}

// getItem returns the item of a page that is among an envelope's operations.
func getItem(o *operation) history.Item { return o.Page.Items[0] }

func (x *index) addToEnvelope(o *operation) {
	name := envelopeName{o.Tenant, o.EnvelopeID}
	e := x.envelopesByName[name]
	if e == nil {
		e = &envelope{envelopeName: name, purgeStart: history.Forever, lastAudits: map[string]*operation{}}
		x.envelopesByName[name], x.envelopes = e, append(x.envelopes, e)
	}
	e.operations = append(e.operations, o)
	if o.Kind == history.Create && o.Result != nil {
		e.create = o.Request
	}
	if o.Kind == history.Purge && o.MayHaveApplied() {
		e.purgeStart = min(e.purgeStart, o.Start)
	}
	if o.Kind == history.Read && o.IsAudit {
		e.lastAudits[o.Site] = o
	}
}

func (x *index) loadSteps(e *envelope) {
	var longest *operation
	for _, o := range e.operations {
		if o.Kind == history.Read && o.Result != nil && (longest == nil || o.Result.Version >= longest.Result.Version) {
			longest = o
		}
	}
	if longest == nil {
		return
	}
	for _, hash := range x.ListSteps(longest.Result.StepHash) {
		e.steps = append(e.steps, x.Steps[hash])
	}
	if creates := x.attempts[e.steps[0].RequestID]; creates != nil {
		e.create = creates[0].Request
		e.states = replaySteps(e.create, e.steps)
		e.isComplete = longest.IsAudit && !e.mayExpire() || history.IsTerminal(longest.Result.Status)
	}
}

// mayExpire reports whether the store can append a step without a request.
func (e *envelope) mayExpire() bool { return e.create != nil && !e.create.ExpiresAt.IsZero() }

// getStepStart returns the earliest time at which a version can have been ordered, or history.Forever.
func (x *index) getStepStart(e *envelope, version int) time.Duration {
	if e.steps[version-1].Type == client.StepExpire {
		return max(x.getStepStart(e, version-1), x.findOverdueTime(e, x.getStepStart(e, 1)))
	}
	return x.getEarliestEffect(e.steps[version-1].RequestID)
}

// getSeenVersion returns the highest version in a receipt or a record that had arrived before deadline.
func (e *envelope) getSeenVersion(deadline time.Duration) (version int) {
	for _, o := range e.operations {
		if o.Result != nil && o.End < deadline {
			version = max(version, o.Result.Version)
		}
	}
	return version
}

// getEarliestEffect returns the start of the first attempt of a request that may have applied, or history.Forever.
func (x *index) getEarliestEffect(requestID string) time.Duration {
	for _, attempt := range x.attempts[requestID] {
		if attempt.MayHaveApplied() {
			return attempt.Start
		}
	}
	return history.Forever
}

// forgetLostAnswers returns the history without the answers that the destruction of a site may revoke:
// those that depend on its single_site writes. Their requests remain, with an unknown outcome.
func forgetLostAnswers(recorded *history.History) *history.History {
	for _, fault := range recorded.Faults {
		if fault.Kind == history.Destroy {
			recorded = forgetAnswersOfSite(recorded, fault.Target, fault.Start)
		}
	}
	return recorded
}

func forgetAnswersOfSite(recorded *history.History, site string, lossTime time.Duration) *history.History {
	survivingSteps, cutEnvelopes := map[client.Hash]bool{}, map[string]bool{}
	for _, o := range recorded.Operations {
		if o.Kind == history.Read && o.Result != nil && o.Start > lossTime {
			for _, hash := range recorded.ListSteps(o.Result.StepHash) {
				survivingSteps[hash] = true
			}
		}
	}
	isLost := func(o *operation) bool {
		if o.Result == nil {
			return o.Kind == history.Upload && o.Site == site && o.Durability == client.SingleSite
		}
		isFromSite := o.Site == site || recorded.Steps[o.Result.StepHash].Site == site
		return isFromSite && o.Durability != client.TwoSite && !survivingSteps[o.Result.StepHash]
	}
	for _, o := range recorded.Operations {
		if o.Start <= lossTime && o.Result != nil && isLost(o) {
			cutEnvelopes[o.EnvelopeID] = true
		}
	}
	// A step may be final at site, and justify its rejections, although no client has its receipt.
	unansweredActions := listUnansweredActions(recorded, lossTime)
	mayDependOnLostStep := func(o *operation) bool {
		return cutEnvelopes[o.EnvelopeID] ||
			o.Site == site && slices.ContainsFunc(unansweredActions[o.EnvelopeID], func(action *operation) bool { return mayCauseRejection(action, o) })
	}
	filtered := *recorded
	filtered.Operations = slices.Clone(recorded.Operations)
	for position, o := range filtered.Operations {
		if o.Start <= lossTime && (isLost(o) || isRejection(o) && mayDependOnLostStep(o)) {
			forgotten := *o
			forgotten.Status, forgotten.Code, forgotten.Result, forgotten.Durability = 0, "", nil, ""
			filtered.Operations[position] = &forgotten
		}
	}
	return &filtered
}

// listUnansweredActions returns, by envelope, the attempts that may have applied, of the requests that had no two_site receipt at lossTime.
func listUnansweredActions(recorded *history.History, lossTime time.Duration) map[string][]*operation {
	isDurable, actions := map[string]bool{}, map[string][]*operation{}
	for _, o := range recorded.Operations {
		if o.Kind == history.Action && o.End <= lossTime && o.Durability == client.TwoSite {
			isDurable[o.Request.ID] = true
		}
	}
	for _, o := range recorded.Operations {
		if o.Kind == history.Action && o.Result == nil && o.MayHaveApplied() && !isDurable[o.Request.ID] {
			actions[o.EnvelopeID] = append(actions[o.EnvelopeID], o)
		}
	}
	return actions
}

// mayCauseRejection reports whether the step of action could be the reason for the answer to rejected.
func mayCauseRejection(action, rejected *operation) bool {
	if rejected.Kind != history.Action || action.Start > rejected.End || action.Request.ID == rejected.Request.ID {
		return false
	}
	return rejected.Code == client.CodeInvalidTransition && action.Request.Type != client.StepView ||
		rejected.Code == client.CodeVersionConflict && rejected.Request.ExpectedVersion != 0 ||
		rejected.Code == client.CodeIdempotencyKeyReused && action.Request.Key == rejected.Request.Key
}

// listAudits returns the last read of the audit at each site, in order of the sites' names.
func (e *envelope) listAudits() (reads []*operation) {
	for _, site := range slices.Sorted(maps.Keys(e.lastAudits)) {
		reads = append(reads, e.lastAudits[site])
	}
	return reads
}
