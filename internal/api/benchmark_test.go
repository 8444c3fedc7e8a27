package api

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/envelope"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/service"
)

// discardingStore accepts writes at no cost.
type discardingStore struct{ *fakeStore }

func (discardingStore) StageFile(_ context.Context, _ ids.Tenant, _ ids.Hash, body io.Reader) (service.StagedFile, error) {
	_, err := io.Copy(io.Discard, body)
	return service.StagedFile{}, err
}

func (discardingStore) CreateEnvelope(context.Context, ids.Tenant, *envelope.Request, []service.StagedFile) (service.Receipt, error) {
	return service.Receipt{}, nil
}

func (discardingStore) ApplyAction(context.Context, ids.EnvelopeKey, *envelope.Request, []service.StagedFile) (service.Receipt, error) {
	return service.Receipt{}, nil
}

// discardingWriter is an http.ResponseWriter without a connection.
type discardingWriter struct {
	header http.Header
	status int
}

func (w *discardingWriter) Header() http.Header            { return w.header }
func (w *discardingWriter) WriteHeader(status int)         { w.status = status }
func (*discardingWriter) Write(data []byte) (int, error)   { return len(data), nil }
func (*discardingWriter) EnableFullDuplex() error          { return nil }
func (*discardingWriter) SetReadDeadline(time.Time) error  { return nil }
func (*discardingWriter) SetWriteDeadline(time.Time) error { return nil }

func BenchmarkHandler(b *testing.B) {
	f := newFixture(b).startServer()
	path := f.createEnvelope()
	f.sendRequest("POST", path+"/actions", `{"type":"view","party_id":"p1"}`, nil).requireStatus(200)
	f.sendRequest("POST", path+"/actions", `{"type":"sign","party_id":"p1"}`, nil).requireStatus(200)
	f.options.Store = discardingStore{f.store}
	handler := newHandler(f.options, f.limits, nil)
	content := make([]byte, 400<<10)
	rand.Read(content)
	multipartBody := encodeMultipart(testPart{"request", createJSON}, testPart{documentHash, string(content)})
	for _, test := range []struct{ name, method, path, body, contentType string }{
		{"create", "POST", "/v1/envelopes", fullCreateJSON, "application/json"},
		{"action", "POST", path + "/actions", fullActionJSON, "application/json"},
		{"read", "GET", path, "", ""},
		{"multipart400KB", "POST", "/v1/envelopes", multipartBody, multipartHeaders["Content-Type"]},
	} {
		b.Run(test.name, func(b *testing.B) {
			body := strings.NewReader(test.body)
			request := httptest.NewRequest(test.method, test.path, body)
			request.Header = http.Header{"Authorization": {"Bearer " + f.tenantToken}, "Content-Type": {test.contentType}, "Idempotency-Key": {"key"}}
			writer := &discardingWriter{header: http.Header{}}
			b.ReportAllocs()
			for b.Loop() {
				body.Reset(test.body)
				clear(writer.header)
				handler.ServeHTTP(writer, request)
			}
			require.Less(b, writer.status, 300)
		})
	}
}

func BenchmarkBulkSend(b *testing.B) {
	var parties []string
	for index := range 4 {
		parties = append(parties, fmt.Sprintf(`{"id":"p%d","name":"Person Number 12345","email":"person12345@example.com","role":"signer","order":%[1]d}`, index))
	}
	data := []byte(newBulkJSON(`{"parties":[`+strings.Join(parties, ",")+
		`],"metadata":{"employee":"12345","department":"sales","note":"`+strings.Repeat("n", 180)+`"}}`, maxBulkRowCount))
	bulk, err := parseBulkSend(data)
	require.NoError(b, err)
	b.Run("parse", func(b *testing.B) {
		b.SetBytes(int64(len(data)))
		b.ReportAllocs()
		for b.Loop() {
			_, err = parseBulkSend(data)
		}
		require.NoError(b, err)
	})
	b.Run("buildRequest", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			bulk.buildRequest(0)
		}
	})
}
