package bench

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterfile"
)

type object = map[string]any

// fakeStore is an in-memory implementation of the part of the API that the generator uses. Both of
// its sites share one state. Its hooks plant wrong answers.
type fakeStore struct {
	publicKey  ed25519.PublicKey
	privateKey ed25519.PrivateKey
	files      sync.Map // from token and hash to []byte
	envelopes  sync.Map // from id to *fakeEnvelope

	// intercept may answer a request itself, and then returns true.
	intercept   func(site string, writer http.ResponseWriter, request *http.Request) bool
	editStep    func(step object) // before it is hashed
	editReceipt func(receipt object)
	editSteps   func(steps []object) []object // before a record is built from them
	editRecord  func(record object)
	editFile    func(data []byte) []byte
}

type fakeEnvelope struct {
	mutex sync.Mutex
	steps []object
}

type fakeRequest struct {
	Type      string              `json:"type"`
	PartyID   string              `json:"party_id"`
	Title     string              `json:"title"`
	Parties   []client.Party      `json:"parties"`
	Documents []client.StoredFile `json:"documents"`
	Files     []client.StoredFile `json:"files"`
	Rows      []client.BulkRow    `json:"rows"`
}

// start serves sites a and b, and returns options that point to them.
func (s *fakeStore) start(t *testing.T) Options {
	var err error
	s.publicKey, s.privateKey, err = ed25519.GenerateKey(nil)
	require.NoError(t, err)
	routes := http.NewServeMux()
	routes.HandleFunc("GET /readyz", func(http.ResponseWriter, *http.Request) {})
	routes.HandleFunc("GET /v1/keys", func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: s.publicKey, KeyID: "k1"}}})
	})
	routes.HandleFunc("PUT /v1/files/{hash}", s.putFile)
	routes.HandleFunc("GET /v1/files/{hash}", s.getFile)
	routes.HandleFunc("POST /v1/envelopes", s.applyWrite)
	routes.HandleFunc("POST /v1/envelopes/{id}/actions", s.applyWrite)
	routes.HandleFunc("GET /v1/envelopes/{id}", s.getRecord)
	routes.HandleFunc("POST /v1/bulk-sends", s.sendBulk)
	cluster := clusterfile.File{Tokens: map[string]string{"demo": "demo-token", "other": "other-token"}}
	for _, site := range []string{"a", "b"} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if s.intercept == nil || !s.intercept(site, writer, request) {
				routes.ServeHTTP(writer, request)
			}
		}))
		t.Cleanup(server.Close)
		cluster.Nodes = append(cluster.Nodes, clusterfile.Node{Name: site + "1", Site: site, URL: server.URL, PID: os.Getpid()})
	}
	path := filepath.Join(t.TempDir(), clusterfile.Name)
	data, err := json.Marshal(cluster)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return Options{ClusterPath: path, FileSize: 1000, Concurrency: 64}
}

func writeJSON(writer http.ResponseWriter, value any) {
	_ = json.NewEncoder(writer).Encode(value)
}

func writeProblem(writer http.ResponseWriter, status int, code client.Code) {
	writer.WriteHeader(status)
	writeJSON(writer, object{"code": code})
}

func getFileKey(request *http.Request, hash string) string {
	return request.Header.Get("Authorization") + hash
}

func (s *fakeStore) storeFile(request *http.Request, content io.Reader) object {
	data, _ := io.ReadAll(content)
	hash := client.Hash(sha256.Sum256(data))
	s.files.Store(getFileKey(request, hash.String()), data)
	return object{"sha256": hash, "size": len(data), "durability": "two_site"}
}

func (s *fakeStore) putFile(writer http.ResponseWriter, request *http.Request) {
	writeJSON(writer, s.storeFile(request, request.Body))
}

func (s *fakeStore) getFile(writer http.ResponseWriter, request *http.Request) {
	value, isFound := s.files.Load(getFileKey(request, request.PathValue("hash")))
	if !isFound {
		writeProblem(writer, http.StatusNotFound, client.CodeNotFound)
		return
	}
	data := value.([]byte)
	if s.editFile != nil {
		data = s.editFile(bytes.Clone(data))
	}
	http.ServeContent(writer, request, "file.pdf", time.Time{}, bytes.NewReader(data))
}

func (s *fakeStore) parseRequest(request *http.Request) (parsed fakeRequest) {
	parts, err := request.MultipartReader()
	if err != nil {
		_ = json.NewDecoder(request.Body).Decode(&parsed)
		return parsed
	}
	for part, err := parts.NextPart(); err == nil; part, err = parts.NextPart() {
		if part.FormName() == "request" {
			_ = json.NewDecoder(part).Decode(&parsed)
		} else {
			s.storeFile(request, part)
		}
	}
	return parsed
}

func (s *fakeStore) applyWrite(writer http.ResponseWriter, request *http.Request) {
	writeJSON(writer, s.appendStep(request, request.PathValue("id"), s.parseRequest(request)))
}

func (s *fakeStore) sendBulk(writer http.ResponseWriter, request *http.Request) {
	parsed := s.parseRequest(request)
	for index, row := range parsed.Rows {
		parsed.Parties = row.Parties
		receipt := s.appendStep(request, "", parsed)
		receipt["row"] = index
		writeJSON(writer, receipt)
	}
}

// appendStep creates an envelope if id is empty, and returns the receipt.
func (s *fakeStore) appendStep(request *http.Request, id string, parsed fakeRequest) object {
	step := object{"type": parsed.Type, "party_id": parsed.PartyID, "idempotency_key": request.Header.Get("Idempotency-Key"), "site": "a"}
	files := []object{}
	for _, file := range slices.Concat(parsed.Documents, parsed.Files) {
		data, _ := s.files.Load(getFileKey(request, file.SHA256.String()))
		files = append(files, object{"name": file.Name, "sha256": file.SHA256, "size": len(data.([]byte))})
	}
	step["files"] = files
	if id == "" {
		id = rand.Text()
		s.envelopes.Store(id, &fakeEnvelope{})
		var parties []object
		for _, party := range parsed.Parties {
			parties = append(parties, object{"id": party.ID, "name": party.Name, "email": party.Email, "role": "signer", "order": 1})
		}
		step["type"], step["title"], step["parties"] = "create", parsed.Title, parties
	}
	if s.editStep != nil {
		s.editStep(step)
	}
	value, _ := s.envelopes.Load(id)
	envelope := value.(*fakeEnvelope)
	envelope.mutex.Lock()
	defer envelope.mutex.Unlock()
	envelope.steps = appendToChain(id, envelope.steps, step)
	_, status := computeStatuses(envelope.steps)
	receipt := object{"envelope_id": id, "version": step["version"], "status": status, "step_hash": step["hash"], "durability": "two_site"}
	if s.editReceipt != nil {
		s.editReceipt(receipt)
	}
	return receipt
}

// appendToChain relies on encoding/json, which sorts map keys, being canonical for these ASCII values.
func appendToChain(id string, steps []object, step object) []object {
	step["version"], step["previous_hash"] = len(steps)+1, client.Hash(sha256.Sum256([]byte(id)))
	if len(steps) > 0 {
		step["previous_hash"] = steps[len(steps)-1]["hash"]
	}
	data, _ := json.Marshal(step)
	step["hash"] = client.Hash(sha256.Sum256(data))
	return append(steps, step)
}

func computeStatuses(steps []object) (parties []object, status string) {
	status = "completed"
	for _, party := range steps[0]["parties"].([]object) {
		state := object{"id": party["id"], "name": party["name"], "email": party["email"], "role": "signer", "order": 1, "status": "signed"}
		if !slices.ContainsFunc(steps, func(step object) bool { return step["type"] == "sign" && step["party_id"] == party["id"] }) {
			state["status"], status = "pending", "sent"
		}
		parties = append(parties, state)
	}
	return parties, status
}

func (s *fakeStore) getRecord(writer http.ResponseWriter, request *http.Request) {
	id := request.PathValue("id")
	value, isFound := s.envelopes.Load(id)
	if !isFound {
		writeProblem(writer, http.StatusNotFound, client.CodeNotFound)
		return
	}
	envelope := value.(*fakeEnvelope)
	envelope.mutex.Lock()
	steps := slices.Clip(envelope.steps)
	envelope.mutex.Unlock()
	if s.editSteps != nil {
		steps = s.editSteps(steps)
	}
	parties, status := computeStatuses(steps)
	record := object{
		"id": id, "version": len(steps), "status": status, "title": steps[0]["title"],
		"parties": parties, "documents": steps[0]["files"], "steps": steps,
	}
	if status == "completed" {
		encode := base64.RawURLEncoding.EncodeToString
		payload := fmt.Sprintf(`{"envelope_id":%q,"version":%d,"step_hash":"%s"}`, id, len(steps), steps[len(steps)-1]["hash"])
		signed := encode([]byte(`{"alg":"EdDSA","kid":"k1"}`)) + "." + encode([]byte(payload))
		record["seal"] = strings.Join([]string{signed, encode(ed25519.Sign(s.privateKey, []byte(signed)))}, ".")
	}
	if s.editRecord != nil {
		s.editRecord(record)
	}
	writeJSON(writer, record)
}
