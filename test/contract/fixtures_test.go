package contract_test

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"mime/multipart"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	envelopesPath = "/v1/envelopes"
	bulkSendsPath = "/v1/bulk-sends"
	hashPattern   = "^[0-9a-f]{64}$"
	kibibyte      = 1 << 10
	mebibyte      = 1 << 20
)

type file struct {
	content []byte
	hash    string
}

func computeHash(content []byte) string {
	sum := sha256.Sum256(content)
	return hex.EncodeToString(sum[:])
}

// newFile returns a file of random bytes that is not uploaded yet.
func newFile(size int) file {
	content := make([]byte, size)
	_, _ = rand.Read(content) // Never fails.
	return file{content: content, hash: computeHash(content)}
}

func (f file) getPath() string { return "/v1/files/" + f.hash }

func (f file) newPut() request {
	return request{method: http.MethodPut, path: f.getPath(), body: f.content}
}

// newReferences returns the value of "documents" or "files" in a request.
func (f file) newReferences() array { return array{object{"name": "file.pdf", "sha256": f.hash}} }

// newStoredReferences returns what newReferences becomes in a record.
func (f file) newStoredReferences() array {
	return array{object{"name": "file.pdf", "sha256": f.hash, "size": len(f.content)}}
}

func newKey() string { return rand.Text() }

func newParty(id, role string, order int) object {
	return object{"id": id, "name": "Name of " + id, "email": id + "@example.com", "role": role, "order": order}
}

// newCreateBody returns a request for an envelope with parties, or with the one signer p1.
func newCreateBody(document file, parties ...any) object {
	if len(parties) == 0 {
		parties = array{newParty("p1", "signer", 1)}
	}
	return object{"title": "Lease", "parties": parties, "documents": document.newReferences()}
}

func newAction(actionType, partyID string) object {
	if partyID == "" {
		return object{"type": actionType}
	}
	return object{"type": actionType, "party_id": partyID}
}

func getEnvelopePath(id string) string { return envelopesPath + "/" + id }

func getActionsPath(id string) string { return getEnvelopePath(id) + "/actions" }

func newPurge(id string) request {
	return request{method: http.MethodDelete, path: getEnvelopePath(id)}
}

type part struct {
	name    string
	content []byte
}

func newRequestPart(body any) part { return part{"request", encodeJSON(body)} }

func (f file) newPart() part { return part{f.hash, f.content} }

func newMultipartPost(path, key string, parts ...part) request {
	var body bytes.Buffer
	writer := multipart.NewWriter(&body)
	// Writes to a bytes.Buffer do not fail.
	for _, p := range parts {
		field, _ := writer.CreateFormFile(p.name, "upload.bin")
		_, _ = field.Write(p.content)
	}
	_ = writer.Close()
	return request{
		method: http.MethodPost, path: path, key: key, body: body.Bytes(),
		header: map[string]string{"Content-Type": writer.FormDataContentType()},
	}
}

func (r response) requireStoredFile(t *testing.T, hash string, size int, durability string) {
	t.Helper()
	require.Contains(t, []int{200, 201}, r.status, "%s", r.body)
	requireMembers(t, object{"sha256": hash, "size": size, "durability": durability}, r.requireJSON(t, r.status))
}

func (r response) requireReceipt(t *testing.T, httpStatus, version int, status string) object {
	t.Helper()
	receipt := r.requireJSON(t, httpStatus)
	requireMembers(t, object{"version": version, "status": status}, receipt)
	require.Regexp(t, "^[A-Za-z0-9._~-]+$", receipt["envelope_id"])
	require.Regexp(t, hashPattern, receipt["step_hash"])
	require.Contains(t, array{"two_site", "single_site"}, receipt["durability"])
	return receipt
}

func (e endpoint) uploadFile(t *testing.T) file {
	t.Helper()
	uploaded := newFile(3000)
	answer := e.send(t, uploaded.newPut())
	require.Contains(t, []int{200, 201}, answer.status, "%s", answer.body)
	return uploaded
}

func (e endpoint) requireFile(t *testing.T, expected file) {
	t.Helper()
	answer := e.send(t, newGet(expected.getPath()))
	require.Equal(t, 200, answer.status, "%.500s", answer.body)
	require.Equal(t, expected.hash, computeHash(answer.body))
}

// createEnvelope returns the id of a new envelope.
func (e endpoint) createEnvelope(t *testing.T, body any) string {
	t.Helper()
	return e.send(t, newPost(envelopesPath, newKey(), body)).requireReceipt(t, 201, 1, "sent")["envelope_id"].(string)
}

// createDefaultEnvelope uploads a document and creates an envelope as newCreateBody describes.
func (e endpoint) createDefaultEnvelope(t *testing.T, parties ...any) string {
	t.Helper()
	return e.createEnvelope(t, newCreateBody(e.uploadFile(t), parties...))
}

func (e endpoint) sendAction(t *testing.T, id string, body any) response {
	t.Helper()
	return e.send(t, newPost(getActionsPath(id), newKey(), body))
}

// getRecord returns a record whose hash chain and seal it has verified.
func (e endpoint) getRecord(t *testing.T, id string) object {
	t.Helper()
	record := e.send(t, newGet(getEnvelopePath(id))).requireJSON(t, 200)
	require.Equal(t, id, record["id"])
	e.verifyRecord(t, record)
	return record
}

func (e endpoint) requireVersion(t *testing.T, id string, expectedVersion int) {
	t.Helper()
	require.EqualValues(t, expectedVersion, e.getRecord(t, id)["version"])
}

func getStep(record object, version int) object { return record["steps"].(array)[version-1].(object) }

// requireEqualRecords compares everything except home_site.
func requireEqualRecords(t *testing.T, expected, actual object) {
	t.Helper()
	require.Equal(t, mergeObjects(expected, object{"home_site": nil}), mergeObjects(actual, object{"home_site": nil}))
}

// requireEqualReceipts compares everything except durability.
func requireEqualReceipts(t *testing.T, expected, actual object) {
	t.Helper()
	require.Equal(t, mergeObjects(expected, object{"durability": nil}), mergeObjects(actual, object{"durability": nil}))
}
