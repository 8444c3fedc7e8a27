package checker

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

const (
	testTenant, testEmail = "demo", "p1@example.com"
	// requestDuration is the duration of each operation, and the gap between two.
	requestDuration = 10 * time.Millisecond
	testGracePeriod = time.Minute
)

var testStartTime = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// builder writes the history of sequential requests to a store that keeps its promises. A method without
// an id acts on envelope testID.
type builder struct {
	history.History
	now, clockOffset time.Duration
	// results holds the state of each envelope at each version from 1.
	results      map[string][]history.Result
	requestCount int
}

func newBuilder() *builder {
	return &builder{History: history.History{Steps: map[client.Hash]history.Step{}, FileGracePeriod: testGracePeriod, StartTime: testStartTime}, results: map[string][]history.Result{}}
}

func (b *builder) addOperation(site string, o operation) *operation {
	o.Tenant, o.Site, o.Node = testTenant, site, site+"1"
	o.Start, o.End, o.Silence = b.now+requestDuration, b.now+2*requestDuration, requestDuration
	b.now, b.Operations = o.End, append(b.Operations, &o)
	return &o
}

func (b *builder) newRequest(stepType client.StepType, partyID string) *history.Request {
	b.requestCount++
	id := fmt.Sprint("request-", b.requestCount)
	request := &history.Request{ID: id, Key: id, Type: stepType, PartyID: partyID}
	if stepType == client.StepCreate {
		request.Parties = []client.Party{{ID: "p1", Email: testEmail, Role: client.RoleSigner, Order: 1}, {ID: "p2", Role: client.RoleSigner, Order: 2}}
		request.Files, request.IsMultipart = []history.File{history.NewFile(16)}, true
	}
	return request
}

// applyWrite appends a step that site orders and acknowledges as two_site.
func (b *builder) applyWrite(site, id string, request *history.Request) *operation {
	step := history.Step{
		Version: len(b.results[id]) + 1, Type: request.Type, PartyID: request.PartyID, Key: request.Key, RequestID: request.ID, Site: site,
		FileHashes: listRequestedFiles(&operation{Request: request}), Email: request.Email, Time: b.StartTime.Add(b.now + b.clockOffset),
	}
	write := operation{Kind: history.Create, Status: http.StatusCreated, EnvelopeID: id, Request: request, Durability: client.TwoSite}
	if step.Version > 1 {
		step.PreviousHash, write.Kind, write.Status = b.results[id][step.Version-2].StepHash, history.Action, http.StatusOK
	}
	write.Result = &history.Result{Version: step.Version, Status: client.StatusSent, StepHash: sha256.Sum256(fmt.Append(nil, id, step))}
	if request.Type == client.StepSign && request.PartyID == "p2" {
		write.Result.Status = client.StatusCompleted
	}
	if status, isLast := statusesByLastStep[request.Type]; isLast {
		write.Result.Status = status
	}
	b.Steps[write.Result.StepHash], b.results[id] = step, append(b.results[id], *write.Result)
	return b.addOperation(site, write)
}

func (b *builder) createEnvelope(site, id string) *operation {
	return b.applyWrite(site, id, b.newRequest(client.StepCreate, ""))
}

func (b *builder) viewEnvelope(site string) *operation {
	return b.applyWrite(site, testID, b.newRequest(client.StepView, "p1"))
}

func (b *builder) signEnvelope(partyID string) *operation {
	return b.applyWrite("a", testID, b.newRequest(client.StepSign, partyID))
}

func (b *builder) readVersion(site string, version int) *operation {
	result := b.results[testID][version-1]
	result.Digest = result.StepHash
	if result.Status == client.StatusCompleted {
		result.Seal = "seal"
	}
	return b.addOperation(site, operation{Kind: history.Read, Status: http.StatusOK, EnvelopeID: testID, Result: &result})
}

func (b *builder) readEnvelope(site string) *operation {
	return b.readVersion(site, len(b.results[testID]))
}

// auditEnvelope returns the read at site b.
func (b *builder) auditEnvelope() (read *operation) {
	for _, site := range history.Sites {
		read = b.readEnvelope(site)
		read.IsAudit = true
	}
	return read
}

func (b *builder) repeatAtSiteB(first *operation) *operation {
	repeated := *first
	if first.Result != nil {
		repeated.Result = new(*first.Result)
	}
	return b.addOperation("b", repeated)
}

func (b *builder) purgeEnvelope() *operation {
	return b.addOperation("a", operation{Kind: history.Purge, Status: http.StatusNoContent, EnvelopeID: testID})
}

func (b *builder) rejectAction(request *history.Request, code client.Code) {
	setError(b.addOperation("b", operation{Kind: history.Action, EnvelopeID: testID, Request: request}), code)
}

// refuseCreateByHash answers 503 to a create at site that names a file without its content.
func (b *builder) refuseCreateByHash(site string, hash client.Hash) {
	request := b.newRequest(client.StepCreate, "")
	request.Files, request.IsMultipart = []history.File{{Hash: hash}}, false
	setError(b.addOperation(site, operation{Kind: history.Create, Request: request}), client.CodeUnavailable)
}

func (b *builder) uploadFile(hash client.Hash) *operation {
	return b.addOperation("a", operation{Kind: history.Upload, Status: http.StatusCreated, FileHash: hash, Durability: client.TwoSite})
}

func (b *builder) downloadFile(hash client.Hash) *operation {
	return b.addOperation("b", operation{Kind: history.Download, Status: http.StatusOK, FileHash: hash})
}

// expireEnvelope appends a step without a request.
func (b *builder) expireEnvelope() {
	b.applyWrite("a", testID, &history.Request{Type: client.StepExpire})
	b.Operations = b.Operations[:len(b.Operations)-1]
}

// expireWithRaisedTime is expireEnvelope by a home that raises the step's time to expires_at, whatever its clock shows.
func (b *builder) expireWithRaisedTime(create *operation) {
	offset := b.clockOffset
	b.clockOffset = max(offset, create.Request.ExpiresAt.Sub(b.StartTime)-b.now)
	b.expireEnvelope()
	b.clockOffset = offset
}

// stepClock moves the wall clock by change.
func (b *builder) stepClock(change time.Duration) {
	b.clockOffset += change
	b.ClockSteps = append(b.ClockSteps, history.ClockStep{Interval: history.Interval{Start: b.now + requestDuration, End: b.now + 2*requestDuration}, Offset: b.clockOffset})
	b.now += 2 * requestDuration
}

// newItem describes a version in which the pending party is the one that has not signed.
func (b *builder) newItem(version int) history.Item {
	result := b.results[testID][version-1]
	item := history.Item{
		EnvelopeID: testID, Version: version, Status: result.Status, ExternalID: b.Operations[0].Request.ID, PendingPartyIDs: []string{"p1"},
		EventID: fmt.Sprint("event-", version), Type: b.Steps[result.StepHash].Type, Site: b.Steps[result.StepHash].Site,
	}
	for _, hash := range b.ListSteps(result.StepHash) {
		if b.Steps[hash].Type == client.StepSign {
			item.PendingPartyIDs = []string{"p2"}
		}
	}
	if result.Status != client.StatusSent {
		item.PendingPartyIDs = nil
	}
	return item
}

func (b *builder) addPage(kind history.Kind, page history.Page, versions []int) *operation {
	for _, version := range versions {
		page.Items = append(page.Items, b.newItem(version))
	}
	return b.addOperation("b", operation{Kind: kind, Status: http.StatusOK, Page: &page})
}

// readEvents returns the next page of one chain of cursors.
func (b *builder) readEvents(versions ...int) *operation {
	return b.addPage(history.Feed, history.Page{PassID: "feed"}, versions)
}

func (b *builder) endFeed() {
	end := b.readEvents()
	end.IsAudit, end.Page.IsLast = true, true
}

// listEnvelopes returns a complete list of one page.
func (b *builder) listEnvelopes(filter client.ListQuery, versions ...int) *operation {
	return b.addPage(history.List, history.Page{PassID: fmt.Sprint(b.now), Filter: filter, IsLast: true, IsComplete: true}, versions)
}

// readStatus returns a status with all nodes and the witness up.
func (b *builder) readStatus(site string, state client.SiteState) *client.SiteStatus {
	status := &client.SiteStatus{Site: site, State: state, NodesUp: copyCount, NodesTotal: copyCount, WitnessReachable: true}
	b.addOperation(site, operation{Kind: history.Status, Status: http.StatusOK, SiteStatus: status})
	return status
}

// dropLastStep makes the store forget the last step of an envelope.
func (b *builder) dropLastStep() { b.results[testID] = b.results[testID][:len(b.results[testID])-1] }

// runDuringFault lets fault settle, calls run, and then ends fault.
func (b *builder) runDuringFault(fault history.Fault, run func()) {
	b.now += requestDuration
	fault.Start, fault.EffectiveStart = b.now, b.now
	b.now += 2 * settleTime
	run()
	b.now += requestDuration
	fault.End, fault.EffectiveEnd = b.now, b.now
	b.Faults = append(b.Faults, fault)
}

// setError replaces the answer of o.
func setError(o *operation, code client.Code) *operation {
	for status, codes := range codesByStatus {
		if slices.Contains(codes, code) {
			o.Status = status
		}
	}
	if o.Kind == history.Create {
		o.EnvelopeID = ""
	}
	o.Code, o.Result, o.Durability = code, nil, ""
	return o
}
