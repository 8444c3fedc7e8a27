package history

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"slices"

	"serafin.example/store/client"
)

const envelopeTitle = "History check"

// SendWrite makes one attempt of a create or an import, for which envelopeID is empty, or of an action.
func (r *Recorder) SendWrite(ctx context.Context, target Target, envelopeID string, request *Request) *Operation {
	operation := &Operation{Kind: Action, Target: target, EnvelopeID: envelopeID, Request: request}
	r.addSentRequests(target.Tenant, request)
	path := "/v1/envelopes/" + envelopeID + "/actions"
	var payload any = client.ActionRequest{
		Type: request.Type, PartyID: request.PartyID, ExpectedVersion: request.ExpectedVersion, Files: request.listFiles(), Metadata: request.getMetadata(),
		Email: request.Email,
	}
	if request.Type == client.StepCreate {
		operation.Kind, path = Create, "/v1/envelopes"
		payload = client.CreateRequest{
			Title: envelopeTitle, Parties: request.Parties, Documents: request.listFiles(), Metadata: request.getMetadata(),
			ExternalID: request.ID, ExpiresAt: request.ExpiresAt, SealMode: request.SealMode,
		}
	}
	if request.Type == client.StepImport {
		operation.Kind, path, payload = Create, "/v1/imports", request.buildImportPayload()
	}
	post := request.encodePost(path, payload)
	endAttempt := r.startCreateAttempt(operation, request, post)
	defer func() { endAttempt(operation.MayHaveApplied()) }()
	if body, isSuccess := r.fetchAnswer(ctx, operation, post); isSuccess {
		var receipt client.Receipt
		if err := json.Unmarshal(body, &receipt); err != nil {
			operation.Defect = "parse receipt: " + err.Error()
		} else {
			setReceipt(operation, receipt)
			r.addReceiptRecord(operation, receipt.Record)
		}
	}
	return r.addOperation(operation)
}

type createAttempt struct{ site, key string }

// startCreateAttempt tells the operation's site of attempts at the other if request asks for that.
func (r *Recorder) startCreateAttempt(operation *Operation, request *Request, post httpRequest) (endAttempt func(mayHaveApplied bool)) {
	if !request.ReportsAttempts {
		return func(bool) {}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	attempt := createAttempt{operation.Site, request.Key}
	r.createAttempts[attempt]++
	if r.createAttempts[createAttempt{GetPeerSite(operation.Site), request.Key}] > 0 {
		operation.ReportsOtherSite, post.header["Serafin-Tried-Other-Site"] = true, "true"
	}
	return func(mayHaveApplied bool) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if !mayHaveApplied {
			r.createAttempts[attempt]--
		}
	}
}

func setReceipt(operation *Operation, receipt client.Receipt) {
	if receipt.EnvelopeID == "" || receipt.Version < 1 || operation.Kind == Action && receipt.EnvelopeID != operation.EnvelopeID {
		operation.Defect = fmt.Sprintf("the receipt names envelope %q and version %d", receipt.EnvelopeID, receipt.Version)
		return
	}
	operation.EnvelopeID, operation.Durability, operation.BulkSendID = receipt.EnvelopeID, receipt.Durability, receipt.BulkSendID
	operation.Result = &Result{Version: receipt.Version, Status: receipt.Status, StepHash: receipt.StepHash}
}

// NewBulkRows returns the rows of a bulk send, which share one idempotency key.
func (r *Recorder) NewBulkRows(rowCount int, parties []client.Party, documents []File) []*Request {
	rows := make([]*Request, rowCount)
	for index := range rows {
		rows[index] = r.NewRequest(client.StepCreate)
		rows[index].Key, rows[index].RowNumber, rows[index].Parties, rows[index].Files = rows[0].Key, index+1, parties, documents
	}
	return rows
}

// SendBulk makes one attempt of a bulk send, and returns an operation for each row.
func (r *Recorder) SendBulk(ctx context.Context, target Target, rows []*Request) []*Operation {
	r.addSentRequests(target.Tenant, rows...)
	encodedRows := make([]map[string]any, len(rows))
	for index, row := range rows {
		encodedRows[index] = map[string]any{"parties": row.Parties, "metadata": row.getMetadata(), "external_id": row.ID}
	}
	payload := map[string]any{"title": envelopeTitle, "documents": rows[0].listFiles(), "rows": encodedRows}
	whole := &Operation{Kind: Create, Target: target}
	operations := make([]*Operation, len(rows))
	post := rows[0].encodePost("/v1/bulk-sends", payload)
	endAttempt := r.startCreateAttempt(whole, rows[0], post)
	defer func() { endAttempt(slices.ContainsFunc(operations, (*Operation).MayHaveApplied)) }()
	r.streamAnswer(ctx, whole, post, func(body io.Reader) error {
		return readBulkLines(body, whole, operations)
	})
	if whole.IsSuccess() {
		whole.Status, whole.Defect = 0, "the complete answer has no valid line for this row"
	}
	for index, row := range rows {
		if operations[index] == nil {
			operations[index] = new(*whole)
		}
		operations[index].Request = row
		r.addOperation(operations[index])
	}
	return operations
}

func readBulkLines(body io.Reader, whole *Operation, operations []*Operation) error {
	for reader := bufio.NewReader(body); ; {
		text, err := reader.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var line struct {
			client.Receipt
			Row   int             `json:"row"`
			Error *client.Problem `json:"error"`
		}
		if json.Unmarshal(text, &line) != nil || line.Row < 0 || line.Row >= len(operations) {
			continue
		}
		operation := new(*whole)
		if line.Error != nil {
			operation.Status = line.Error.Status
			setProblem(operation, *line.Error)
		} else {
			operation.Status = http.StatusCreated
			setReceipt(operation, line.Receipt)
		}
		if operations[line.Row] != nil {
			operation.Defect = fmt.Sprintf("the answer has two lines for row %d", line.Row)
		}
		operations[line.Row] = operation
	}
}

// PurgeEnvelope makes one attempt of a purge.
func (r *Recorder) PurgeEnvelope(ctx context.Context, target Target, envelopeID string) *Operation {
	operation := &Operation{Kind: Purge, Target: target, EnvelopeID: envelopeID}
	r.fetchAnswer(ctx, operation, httpRequest{method: http.MethodDelete, path: "/v1/envelopes/" + envelopeID})
	return r.addOperation(operation)
}

// UploadFile makes one attempt of an upload.
func (r *Recorder) UploadFile(ctx context.Context, target Target, file File) *Operation {
	operation := &Operation{Kind: Upload, Target: target, FileHash: file.Hash}
	r.addSentFiles(target.Tenant, file)
	request := httpRequest{method: http.MethodPut, path: "/v1/files/" + file.Hash.String(), body: file.GetContent()}
	if body, isSuccess := r.fetchAnswer(ctx, operation, request); isSuccess {
		var receipt client.FileReceipt
		if json.Unmarshal(body, &receipt) != nil || receipt.SHA256 != file.Hash || receipt.Size != int64(file.Size) {
			operation.Defect = fmt.Sprintf("the receipt %.200q does not describe the %d bytes sent", body, file.Size)
		}
		operation.Durability = receipt.Durability
	}
	return r.addOperation(operation)
}

func (r *Request) getMetadata() map[string]string {
	return map[string]string{requestIDMetadataName: r.ID}
}

func (r *Request) listFiles() (files []client.File) {
	for index, file := range r.Files {
		files = append(files, client.File{Name: fmt.Sprintf("file-%d", index), SHA256: file.Hash})
	}
	if len(files) > 0 {
		files[0].Replaces = r.Replaces
	}
	return files
}

// encodePost ignores errors, because neither its JSON values nor writes to a bytes.Buffer can fail.
func (r *Request) encodePost(path string, payload any) httpRequest {
	encoded, _ := json.Marshal(payload)
	contentType := "application/json"
	if r.IsMultipart {
		var buffer bytes.Buffer
		writer := multipart.NewWriter(&buffer)
		_ = writer.WriteField("request", string(encoded))
		for _, file := range r.Files {
			_ = writer.WriteField(file.Hash.String(), string(file.GetContent()))
		}
		_ = writer.Close()
		encoded, contentType = buffer.Bytes(), writer.FormDataContentType()
	}
	header := map[string]string{"Content-Type": contentType}
	if r.Key != "" {
		header["Idempotency-Key"] = r.Key
	}
	if r.IncludesRecord {
		header["Prefer"] = "return=representation"
	}
	return httpRequest{method: http.MethodPost, path: path, body: encoded, header: header}
}

// GetKeyOrID returns the value that repeats of the request share. A request without a Key must be sent only once.
func (r *Request) GetKeyOrID() string {
	if r.Key == "" {
		return r.ID
	}
	return r.Key
}
