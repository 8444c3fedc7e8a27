package history

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"

	"serafin.example/store/client"
)

const bulkVoidIDSuffix = "-bulk"

// BulkVoid is one request to void the envelopes of a bulk send, and its answer.
type BulkVoid struct {
	// RequestID is in the metadata of every step that the request adds.
	RequestID  string
	BulkSendID string
	// Cursor is empty in the first request of a pass.
	Cursor string `json:",omitzero"`
	Answer struct {
		client.BulkVoidReport
		NextCursor string `json:"next_cursor,omitzero"`
	}
}

// NewBulkVoid returns the first request of a pass.
func (r *Recorder) NewBulkVoid(bulkSendID string) BulkVoid {
	return BulkVoid{RequestID: r.NewID() + bulkVoidIDSuffix, BulkSendID: bulkSendID}
}

// IsBulkVoidID reports whether steps of several envelopes can have requestID.
func IsBulkVoidID(requestID string) bool { return strings.HasSuffix(requestID, bulkVoidIDSuffix) }

// SendBulkVoid makes one attempt of void.
func (r *Recorder) SendBulkVoid(ctx context.Context, target Target, void BulkVoid) *Operation {
	operation := &Operation{Kind: VoidBulkSend, Target: target, BulkVoid: &void}
	body, _ := json.Marshal(client.BulkVoidRequest{Metadata: map[string]string{requestIDMetadataName: void.RequestID}}) // Strings always encode.
	path := "/v1/bulk-sends/" + void.BulkSendID + "/void?cursor=" + void.Cursor
	r.fetchPage(ctx, operation, httpRequest{method: http.MethodPost, path: path, body: body}, &void.Answer)
	return r.addOperation(operation)
}
