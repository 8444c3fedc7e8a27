package checker

import (
	"net/http"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// voidBulkSend makes create a row, and returns a bulk void that claims to be complete. Its step exists only if isApplied.
func (b *builder) voidBulkSend(create *operation, isApplied bool) *operation {
	create.BulkSendID, create.Request.RowNumber = "bulk", 1
	void := &history.BulkVoid{RequestID: "request-bulk", BulkSendID: create.BulkSendID}
	void.Answer.BulkVoidReport = client.BulkVoidReport{VoidedCount: 1, IsComplete: true}
	if isApplied {
		b.applyWrite("a", testID, &history.Request{ID: void.RequestID, Type: client.StepVoid})
		b.Operations = b.Operations[:len(b.Operations)-1]
	}
	return b.addOperation("a", operation{Kind: history.VoidBulkSend, Status: http.StatusOK, BulkVoid: void})
}

var plantedBulkVoidBugs = []historyCase{
	{"open row after a complete void", func(b *builder, create *operation) {
		b.voidBulkSend(create, false)
		b.readEnvelope("b")
	}},
	{"voided row counted as already terminal", func(b *builder, create *operation) {
		answer := &b.voidBulkSend(create, true).BulkVoid.Answer
		answer.VoidedCount, answer.AlreadyTerminalCount = 0, 1
		b.readEnvelope("b")
	}},
	{"404 for a bulk send with a row", func(b *builder, create *operation) {
		setError(b.voidBulkSend(create, false), client.CodeNotFound).BulkVoid.Answer.BulkVoidReport = client.BulkVoidReport{}
	}},
}

func (b *builder) newReplacement(partyID string, replaced *operation) *history.Request {
	request := b.newRequest(client.StepSign, partyID)
	request.Files, request.IsMultipart, request.Replaces = []history.File{history.NewFile(16)}, true, replaced.Request.Files[0].Hash
	return request
}

// newReattachment attaches the first file of earlier again, without a precondition.
func (b *builder) newReattachment(partyID string, earlier *operation) *history.Request {
	request := b.newRequest(client.StepSign, partyID)
	request.Files = earlier.Request.Files[:1]
	return request
}

// signShownCopy shows a new file under the second name, and signs it under the first without a precondition.
func (b *builder) signShownCopy(create *operation) *operation {
	view, signature := b.newRequest(client.StepView, "p1"), b.newRequest(client.StepSign, "p1")
	view.Files, view.IsMultipart = []history.File{create.Request.Files[0], history.NewFile(16)}, true
	signature.Files = view.Files[1:]
	b.applyWrite("a", testID, view)
	return b.applyWrite("a", testID, signature)
}
