package timing_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"mime/multipart"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
)

var (
	smallShape   = shape{"small", 1, 1, 4 << 10}
	largestShape = shape{"largest", 100, 500, 4 << 10}
)

func encodeMultipart(b *testing.B, request client.CreateRequest) (body []byte, contentType string) {
	var buffer bytes.Buffer
	writer := multipart.NewWriter(&buffer)
	text, err := json.Marshal(request)
	require.NoError(b, errors.Join(err, writer.WriteField("request", string(text))))
	for _, file := range request.Documents {
		part, err := writer.CreateFormField(file.SHA256.String())
		require.NoError(b, err)
		_, err = io.Copy(part, io.NewSectionReader(file.Content, 0, file.Size))
		require.NoError(b, err)
	}
	require.NoError(b, writer.Close())
	return buffer.Bytes(), writer.FormDataContentType()
}

func BenchmarkCreate(b *testing.B) {
	f := startFixture(b)
	for _, s := range []shape{smallShape, {"100parties", 100, 1, 4 << 10}, largestShape, {"50x400KB", 1, 50, 400_000}} {
		compareInterfaces(b, s.name, interfaces{
			http: func(b *testing.B) func() {
				body, contentType := encodeMultipart(b, s.newRequest())
				return func() {
					f.sendRequest(b, http.MethodPost, "/v1/envelopes", body, io.Discard, "Content-Type", contentType)
				}
			},
			client: func(b *testing.B) func() {
				request := s.newRequest()
				return func() { f.createEnvelope(b, request) }
			},
			cli: f.prepareSend(s),
		})
	}
}

// applyActions applies count actions, 64 at a time.
func (f *fixture) applyActions(b *testing.B, id string, count int, newRequest func(index int) client.ActionRequest) {
	var group errgroup.Group
	group.SetLimit(64)
	for index := range count {
		group.Go(func() error {
			_, err := f.client.ApplyAction(b.Context(), id, newRequest(index))
			return err
		})
	}
	require.NoError(b, group.Wait())
}

// BenchmarkEnvelope reads the largest envelope at about 1,850 steps. Views are refused past 1,800 steps, which
// allows up to 15 iterations.
func BenchmarkEnvelope(b *testing.B) {
	f := startFixture(b)
	view := client.ActionRequest{Type: client.StepView, PartyID: "p1"}
	for _, s := range []shape{smallShape, largestShape} {
		id := f.createEnvelope(b, s.newRequest())
		if s == largestShape {
			f.applyActions(b, id, 1750, func(int) client.ActionRequest { return view })
		}
		compareInterfaces(b, "view/"+s.name, interfaces{
			http: func(b *testing.B) func() { return f.preparePost(b, "/v1/envelopes/"+id+"/actions", view) },
			client: prepareCall(func(b *testing.B) error {
				_, err := f.client.ApplyAction(b.Context(), id, view)
				return err
			}),
			cli: f.prepareCommand("view", id, "p1"),
		})
		f.applyActions(b, id, s.partyCount, func(index int) client.ActionRequest {
			return client.ActionRequest{Type: client.StepSign, PartyID: newParty(index).ID}
		})
		compareInterfaces(b, "get/"+s.name, interfaces{
			http: f.prepareGet("/v1/envelopes/" + id),
			client: prepareCall(func(b *testing.B) error {
				_, err := f.client.GetEnvelope(b.Context(), id)
				return err
			}),
			cli: f.prepareCommand("get", id, "--json"),
		})
		compareInterfaces(b, "download/"+s.name, interfaces{cli: f.prepareCommand("download", id)})
		f.compareExport(b, s.name, id)
	}
}

func BenchmarkPurge(b *testing.B) {
	f := startFixture(b)
	createVoided := func(b *testing.B, s shape) string {
		id := f.createEnvelope(b, s.newRequest())
		f.applyActions(b, id, 1, func(int) client.ActionRequest { return client.ActionRequest{Type: client.StepVoid} })
		return id
	}
	for _, s := range []shape{smallShape, largestShape} {
		compareInterfaces(b, s.name, interfaces{
			http: func(b *testing.B) func() {
				id := createVoided(b, s)
				return func() { f.sendRequest(b, http.MethodDelete, "/v1/envelopes/"+id, nil, io.Discard) }
			},
			client: func(b *testing.B) func() {
				id := createVoided(b, s)
				return func() { require.NoError(b, f.client.PurgeEnvelope(b.Context(), id)) }
			},
			cli: func(b *testing.B) func() {
				return f.prepareCommand("purge", createVoided(b, s), "--confirm-data-loss")(b)
			},
		})
	}
}

func BenchmarkStatus(b *testing.B) {
	f := startFixture(b)
	compareInterfaces(b, "site", interfaces{
		http: f.prepareGet("/v1/status"),
		client: prepareCall(func(b *testing.B) error {
			_, err := f.client.GetStatus(b.Context(), "a")
			return err
		}),
		cli: prepareProcess(nil, "status", "--cluster", f.getClusterPath()),
	})
	compareInterfaces(b, "version", interfaces{cli: prepareProcess(nil, "version")})
}
