package history

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"serafin.example/store/client"
)

// ReadEnvelope makes one attempt to get a record. A minVersion of 0 is not sent.
func (r *Recorder) ReadEnvelope(ctx context.Context, target Target, envelopeID string, minVersion int) *Operation {
	var query string
	if minVersion != 0 {
		query = fmt.Sprintf("?min_version=%d", minVersion)
	}
	return r.fetchRecord(ctx, &Operation{Kind: Read, Target: target, EnvelopeID: envelopeID, MinVersion: minVersion}, query)
}

// ReadSessionEnvelope makes one attempt to get a record with consistency=session.
func (r *Recorder) ReadSessionEnvelope(ctx context.Context, target Target, envelopeID string, minVersion int) *Operation {
	operation := &Operation{Kind: Read, Target: target, EnvelopeID: envelopeID, MinVersion: minVersion, IsSession: true}
	return r.fetchRecord(ctx, operation, fmt.Sprintf("?consistency=session&min_version=%d", minVersion))
}

func (r *Recorder) fetchRecord(ctx context.Context, operation *Operation, query string) *Operation {
	if body, isSuccess := r.fetchAnswer(ctx, operation, httpRequest{method: http.MethodGet, path: "/v1/envelopes/" + operation.EnvelopeID + query}); isSuccess {
		r.setRecord(operation, body)
	}
	return r.addOperation(operation)
}

func (r *Recorder) setRecord(operation *Operation, body []byte) {
	var err error
	if operation.Result, err = r.verifyRecord(body, operation.EnvelopeID); err != nil {
		operation.Defect = err.Error()
	}
}

// addReceiptRecord takes the record in the receipt of write, which may be nil.
func (r *Recorder) addReceiptRecord(write *Operation, record *client.Record) {
	if record == nil || write.Result == nil {
		return
	}
	read := &Operation{
		Kind: Read, Target: write.Target, Interval: write.Interval, EnvelopeID: write.EnvelopeID, MinVersion: write.Result.Version, IsSession: true, Status: http.StatusOK,
	}
	read.IsAudit = false            // The audit's reads must be fresh.
	body, _ := record.MarshalJSON() // It fails only for a record that was not parsed.
	if r.setRecord(read, body); !write.Request.IncludesRecord {
		read.Defect = "the receipt has a record that was not requested"
	}
	r.addOperation(read)
}

// verifyRecord checks the hash chain, the transitions and the seal, and adds the steps to the history.
func (r *Recorder) verifyRecord(body []byte, envelopeID string) (*Result, error) {
	record, err := client.ParseRecord(body)
	if err != nil {
		return nil, err
	}
	if record.ID != envelopeID {
		return nil, fmt.Errorf("the record has id %q", record.ID)
	}
	digest, err := computeDigest(body)
	if err != nil {
		return nil, err
	}
	if _, isVerified := r.verifiedDigests.Load(digest); !isVerified {
		if err := cmp.Or(record.Verify(r.sealKeys), verifyImport(record)); err != nil {
			return nil, err
		}
		r.addSteps(record.Steps)
		r.verifiedDigests.Store(digest, nil)
	}
	return &Result{
		Version: record.Version, Status: record.Status, StepHash: record.Steps[len(record.Steps)-1].Hash,
		HomeSite: record.HomeSite, Seal: cmp.Or(record.Seal, record.ImportSeal), Digest: digest,
	}, nil
}

func computeDigest(record []byte) (client.Hash, error) {
	var members map[string]json.RawMessage
	if err := json.Unmarshal(record, &members); err != nil {
		return client.Hash{}, err
	}
	delete(members, "home_site")
	encoded, err := json.Marshal(members)
	return sha256.Sum256(encoded), err
}

func (r *Recorder) addSteps(steps []client.Step) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, step := range steps {
		added := Step{
			Version: step.Version, Type: step.Type, PartyID: step.PartyID, Key: step.IdempotencyKey,
			RequestID: step.Metadata[requestIDMetadataName], Site: step.Site, PreviousHash: step.PreviousHash, Time: step.Time, Email: step.Email,
		}
		for _, file := range step.Files {
			added.FileHashes = append(added.FileHashes, file.SHA256)
		}
		r.history.Steps[step.Hash] = added
	}
}

// DownloadFile makes one attempt to get a whole file. listingStart is as in Operation.
func (r *Recorder) DownloadFile(ctx context.Context, target Target, fileHash client.Hash, listingStart time.Duration) *Operation {
	operation := &Operation{Kind: Download, Target: target, FileHash: fileHash, ListingStart: listingStart}
	body, isSuccess := r.fetchAnswer(ctx, operation, httpRequest{method: http.MethodGet, path: "/v1/files/" + fileHash.String()})
	if actual := client.Hash(sha256.Sum256(body)); isSuccess && actual != fileHash {
		operation.Defect = fmt.Sprintf("the %d bytes received have the hash %s", len(body), actual)
	}
	return r.addOperation(operation)
}

// DownloadSuffix makes one attempt to get the bytes of file from offset on.
func (r *Recorder) DownloadSuffix(ctx context.Context, target Target, file File, offset int) *Operation {
	return r.fetchSuffix(ctx, target, "/v1/files/"+file.Hash.String(), file, offset)
}

// DownloadThroughLink makes one attempt to get a link at issuer, and then one like DownloadSuffix through that link.
// Both are recorded as downloads, because both must find the file.
func (r *Recorder) DownloadThroughLink(ctx context.Context, issuer, target Target, file File, offset int) *Operation {
	operation := &Operation{Kind: Download, Target: issuer, FileHash: file.Hash}
	var link client.DownloadLink
	isIssued := r.fetchPage(ctx, operation, httpRequest{method: http.MethodPost, path: "/v1/files/" + file.Hash.String() + "/links"}, &link)
	if isIssued && link.Size != int64(file.Size) {
		operation.Defect = fmt.Sprintf("the link states the size %d; expected %d", link.Size, file.Size)
	}
	if recorded := r.addOperation(operation); !isIssued {
		return recorded
	}
	return r.fetchSuffix(ctx, target, link.Path, file, offset)
}

func (r *Recorder) fetchSuffix(ctx context.Context, target Target, path string, file File, offset int) *Operation {
	operation := &Operation{Kind: Download, Target: target, FileHash: file.Hash}
	body, isSuccess := r.fetchAnswer(ctx, operation, httpRequest{
		method: http.MethodGet, path: path, header: map[string]string{"Range": fmt.Sprintf("bytes=%d-", offset)},
	})
	if isSuccess && !bytes.Equal(body, file.GetContent()[offset:]) {
		operation.Defect = fmt.Sprintf("the %d bytes received are not those from offset %d", len(body), offset)
	}
	return r.addOperation(operation)
}
