package api

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

// discardingStore accepts writes at no cost.
type discardingStore struct{ *fakeStore }

func (discardingStore) StageFile(_ context.Context, _ ids.Tenant, _ storeapi.StageTarget, content storeapi.FileContent) (storeapi.StagedFile, error) {
	_, err := io.Copy(io.Discard, content.Body)
	return storeapi.StagedFile{}, err
}

func (discardingStore) CreateEnvelope(context.Context, ids.Tenant, *envelope.Request, []storeapi.StagedFile, storeapi.WriteOptions) (storeapi.Receipt, error) {
	return storeapi.Receipt{}, nil
}

func (discardingStore) ApplyAction(context.Context, ids.EnvelopeKey, *envelope.Request, []storeapi.StagedFile, storeapi.WriteOptions) (storeapi.Receipt, error) {
	return storeapi.Receipt{}, nil
}

// BenchmarkRequest measures requests over loopback, with a client that only writes and reads bytes.
func BenchmarkRequest(b *testing.B) {
	f := newFixture(b).startServer()
	path := f.createEnvelope()
	f.sendRequest("POST", path+"/actions", `{"type":"view","party_id":"p1"}`, nil).requireStatus(200)
	f.sendRequest("POST", path+"/actions", `{"type":"sign","party_id":"p1"}`, nil).requireStatus(200)
	smallContent, largeContent := strings.Repeat(rand.Text(), 158), make([]byte, 400<<10)
	rand.Read(largeContent)
	filePath := f.sendRequest("POST", "/v1/files", smallContent, nil).requireStatus(201).header.Get("Location")
	encodeCreate := func(content string) string {
		return encodeMultipart(testPart{"request", createJSON}, testPart{documentHash, content})
	}
	f.options.Store = discardingStore{f.store}
	f.startServer()
	for _, test := range []struct {
		name string
		testRequest
	}{
		{"view", testRequest{"POST", path + "/actions", `{"type":"view","party_id":"p1"}`, nil}},
		{"multipart4KiB", testRequest{"POST", "/v1/envelopes", encodeCreate(smallContent), multipartHeaders}},
		{"read", testRequest{"GET", path, "", nil}},
		{"download4KiB", testRequest{"GET", filePath, "", nil}},
		{"multipart400KiB", testRequest{"POST", "/v1/envelopes", encodeCreate(string(largeContent)), multipartHeaders}},
	} {
		b.Run(test.name, func(b *testing.B) {
			request := f.buildRequest(test.testRequest)
			request.Header.Set("Idempotency-Key", "key")
			var encoded, response bytes.Buffer
			require.NoError(b, request.Write(&encoded))
			connection := f.openConnection()
			connection.reader.Reset(io.TeeReader(connection, &response))
			connection.sendText(encoded.String())
			require.Less(b, connection.receiveResponse().status, 300)
			_, body, _ := bytes.Cut(response.Bytes(), []byte("\r\n\r\n"))
			connection.reader.Reset(connection)
			b.ReportAllocs()
			var err error
			for err == nil && b.Loop() {
				if _, err = connection.Write(encoded.Bytes()); err == nil {
					err = skipResponse(connection.reader, len(body))
				}
			}
			require.NoError(b, err)
		})
	}
}

func skipResponse(reader *bufio.Reader, bodyLength int) (err error) {
	for line := []byte(nil); err == nil && string(line) != "\r\n"; {
		line, err = reader.ReadSlice('\n')
	}
	if err == nil {
		_, err = reader.Discard(bodyLength)
	}
	return err
}

func BenchmarkBulkSend(b *testing.B) {
	var parties []string
	for index := range 4 {
		parties = append(parties, fmt.Sprintf(`{"id":"p%d","name":"Person Number 12345","email":"person12345@example.com","role":"signer","order":%[1]d}`, index))
	}
	data := []byte(newBulkJSON(`{"parties":[`+strings.Join(parties, ",")+
		`],"metadata":{"employee":"12345","department":"sales","note":"`+strings.Repeat("n", 180)+`"}}`, storeapi.MaxBulkRowCount))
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
