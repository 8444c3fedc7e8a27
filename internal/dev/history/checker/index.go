package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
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
	// unlistedEnvelopes holds the ids of the envelopes that forgetLostAnswers has removed from pages.
	unlistedEnvelopes map[string]bool
	// passStarts holds the start of each chain of cursors, by its PassID.
	passStarts map[string]time.Duration
	// siteOutages holds the times in which each site may have been unable to store data.
	siteOutages map[string][]history.Interval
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
	recorded, unlistedEnvelopes := forgetLostAnswers(expandBulkVoids(recorded))
	sorted := *recorded
	sorted.Operations = slices.SortedStableFunc(slices.Values(recorded.Operations), func(a, b *operation) int { return cmp.Compare(a.Start, b.Start) })
	x := &index{History: &sorted, attempts: map[string][]*operation{}, createGroups: map[createKey][]*operation{}, envelopesByName: map[envelopeName]*envelope{}}
	x.passStarts = map[string]time.Duration{}
	for _, o := range x.Operations {
		if o.Request != nil {
			x.attempts[o.Request.ID] = append(x.attempts[o.Request.ID], o)
		}
		if o.Kind == history.Create {
			key := createKey{o.Tenant, o.Request.GetKeyOrID(), o.Request.RowNumber}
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
	x.retentions, x.unlistedEnvelopes, x.siteOutages = x.listRetentions(), unlistedEnvelopes, map[string][]history.Interval{}
	for _, site := range history.Sites {
		x.siteOutages[site] = slices.Concat(x.listSiteOutages(site), x.listVerificationWaits(site))
	}
	return x
}

func (x *index) addItems(o *operation) {
	x.passStarts[o.Page.PassID] = cmp.Or(x.passStarts[o.Page.PassID], o.Start)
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
		step := x.Steps[hash]
		if attempts := x.attempts[step.RequestID]; attempts != nil {
			step.Replaces = attempts[0].Request.Replaces
		}
		e.steps = append(e.steps, step)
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

// listAudits returns the last read of the audit at each site, in order of the sites' names.
func (e *envelope) listAudits() (reads []*operation) {
	for _, site := range slices.Sorted(maps.Keys(e.lastAudits)) {
		reads = append(reads, e.lastAudits[site])
	}
	return reads
}
