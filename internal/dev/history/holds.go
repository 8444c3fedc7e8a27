package history

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"
)

const holdsRevisionHeaderName = "Serafin-Holds-Revision"

// Holds describes an operation on legal holds. One without an EnvelopeID concerns the whole tenant.
type Holds struct {
	// Name is set for a PlaceHold and a ReleaseHold.
	Name string `json:",omitzero"`
	// ConditionEnd is the End of the ListHolds whose revision a ReleaseHold names, or 0.
	ConditionEnd time.Duration `json:",omitzero"`
	// Names and Revision are the answer to a ListHolds.
	Names    []string `json:",omitzero"`
	Revision string   `json:",omitzero"`
}

func getHoldsPath(envelopeID string) string { return "/v1/envelopes/" + envelopeID + "/holds" }

// ListHolds makes one attempt to list the holds of an envelope.
func (r *Recorder) ListHolds(ctx context.Context, target Target, envelopeID string) *Operation {
	operation := &Operation{Kind: ListHolds, Target: target, EnvelopeID: envelopeID, Holds: &Holds{}}
	request := httpRequest{method: http.MethodGet, path: getHoldsPath(envelopeID), readHeader: func(header http.Header) {
		operation.Holds.Revision = header.Get(holdsRevisionHeaderName)
	}}
	if body, isSuccess := r.fetchAnswer(ctx, operation, request); isSuccess {
		var list struct {
			Holds []string `json:"holds"`
		}
		if json.Unmarshal(body, &list) != nil || list.Holds == nil || operation.Holds.Revision == "" {
			operation.Defect = fmt.Sprintf("the answer %.200q lacks the member holds or the header %s", body, holdsRevisionHeaderName)
		}
		operation.Holds.Names = list.Holds
	}
	return r.addOperation(operation)
}

// PlaceHold makes one attempt to place a hold on an envelope, or on the tenant if envelopeID is empty.
func (r *Recorder) PlaceHold(ctx context.Context, target Target, envelopeID, name string) *Operation {
	operation := &Operation{Kind: PlaceHold, Target: target, EnvelopeID: envelopeID, Holds: &Holds{Name: name}}
	r.fetchAnswer(ctx, operation, r.newHoldRequest(operation, http.MethodPut, "hold"))
	return r.addOperation(operation)
}

// ReleaseHold is like PlaceHold. condition is nil, or a successful ListHolds of the envelope.
func (r *Recorder) ReleaseHold(ctx context.Context, target Target, envelopeID, name string, condition *Operation) *Operation {
	operation := &Operation{Kind: ReleaseHold, Target: target, EnvelopeID: envelopeID, Holds: &Holds{Name: name}}
	request := r.newHoldRequest(operation, http.MethodDelete, "release")
	if condition != nil {
		operation.Holds.ConditionEnd, request.header = condition.End, map[string]string{holdsRevisionHeaderName: condition.Holds.Revision}
	}
	r.fetchAnswer(ctx, operation, request)
	return r.addOperation(operation)
}

// newHoldRequest uses method for an envelope, and updateMember for a tenant.
func (r *Recorder) newHoldRequest(operation *Operation, method, updateMember string) httpRequest {
	if operation.EnvelopeID != "" {
		return httpRequest{method: method, path: getHoldsPath(operation.EnvelopeID) + "/" + operation.Holds.Name}
	}
	body, _ := json.Marshal(map[string]any{"tenant": operation.Tenant, updateMember: []string{operation.Holds.Name}}) // Strings always encode.
	return httpRequest{method: http.MethodPost, path: "/v1/admin/tenants", body: body, header: map[string]string{"Authorization": "Bearer " + r.GetCluster().OperatorToken}}
}
