package timing_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/manifest"
)

// importShape is the size of a manifest.
type importShape struct {
	name                           string
	lineCount, fileCount, fileSize int
}

// newRequests returns imports with new identities and files.
func (s importShape) newRequests() (requests []client.ImportRequest) {
	source, endTime := rand.Text(), time.Date(2021, 3, 4, 17, 0, 0, 0, time.UTC)
	for index := range s.lineCount {
		requests = append(requests, client.ImportRequest{
			Source: source, ExternalID: fmt.Sprint(index), Status: client.StatusCompleted, CreatedAt: endTime, EndedAt: endTime,
			Parties: []client.ImportParty{{Party: newParty(index)}}, Documents: shape{fileCount: s.fileCount, fileSize: s.fileSize}.newRequest().Documents,
		})
	}
	return requests
}

// writeManifest returns the path of a manifest of newRequests.
func (s importShape) writeManifest(b *testing.B) string {
	directory := b.TempDir()
	var lines bytes.Buffer
	for _, request := range s.newRequests() {
		line := struct {
			client.ImportRequest
			Documents []map[string]string `json:"documents"`
		}{ImportRequest: request}
		for _, file := range request.Documents {
			content, err := io.ReadAll(io.NewSectionReader(file.Content, 0, file.Size))
			require.NoError(b, err)
			require.NoError(b, os.WriteFile(filepath.Join(directory, file.SHA256.String()), content, 0o600))
			line.Documents = append(line.Documents, map[string]string{"path": file.SHA256.String()})
		}
		require.NoError(b, json.NewEncoder(&lines).Encode(line))
	}
	path := filepath.Join(directory, "manifest.jsonl")
	require.NoError(b, os.WriteFile(path, lines.Bytes(), 0o600))
	return path
}

func encodeImport(b *testing.B, request client.ImportRequest) (body []byte, contentType string) {
	var buffer bytes.Buffer
	writer := multipart.NewWriter(&buffer)
	part, err := writer.CreateFormField("request")
	require.NoError(b, err)
	require.NoError(b, json.NewEncoder(part).Encode(request))
	for _, file := range request.Documents {
		part, err = writer.CreateFormField(file.SHA256.String())
		require.NoError(b, err)
		_, err = io.Copy(part, io.NewSectionReader(file.Content, 0, file.Size))
		require.NoError(b, err)
	}
	require.NoError(b, writer.Close())
	return buffer.Bytes(), writer.FormDataContentType()
}

// runConcurrently makes count calls, as many at once as the command does by default.
func runConcurrently(b *testing.B, count int, call func(index int) error) {
	var group errgroup.Group
	group.SetLimit(manifest.DefaultConcurrency)
	for index := range count {
		group.Go(func() error { return call(index) })
	}
	require.NoError(b, group.Wait())
}

func BenchmarkImport(b *testing.B) {
	f := startFixture(b)
	http.DefaultTransport.(*http.Transport).MaxIdleConnsPerHost = manifest.DefaultConcurrency
	for _, s := range []importShape{{"1x400KB", 1, 1, 400e3}, {"100-files", 1, 100, 400e3}, {"100MB", 1, 1, 100e6}, {"500x400KB", 500, 1, 400e3}, {"3000x4KB", 3000, 1, 4e3}} {
		compareInterfaces(b, s.name, interfaces{
			http: func(b *testing.B) func() {
				bodies, contentTypes := make([][]byte, s.lineCount), make([]string, s.lineCount)
				for index, request := range s.newRequests() {
					bodies[index], contentTypes[index] = encodeImport(b, request)
				}
				return func() {
					runConcurrently(b, s.lineCount, func(index int) error {
						f.sendRequest(b, http.MethodPost, "/v1/imports", bodies[index], io.Discard, "Content-Type", contentTypes[index])
						return nil
					})
				}
			},
			client: func(b *testing.B) func() {
				requests := s.newRequests()
				return func() {
					runConcurrently(b, s.lineCount, func(index int) error {
						_, err := f.client.ImportEnvelope(b.Context(), requests[index])
						return err
					})
				}
			},
			cli: func(b *testing.B) func() { return f.prepareCommand("import", s.writeManifest(b), "--json")(b) },
		})
	}
	s := importShape{"3000x4KB", 3000, 1, 4e3}
	compareInterfaces(b, s.name+"-dry-run", interfaces{cli: func(b *testing.B) func() { return f.prepareCommand("import", s.writeManifest(b), "--dry-run")(b) }})
	compareInterfaces(b, s.name+"-resume", interfaces{cli: func(b *testing.B) func() {
		prepareImport := f.prepareCommand("import", s.writeManifest(b))
		prepareImport(b)()
		return prepareImport(b)
	}})
}

// measureCreates sends creates of another tenant open-loop while run runs, and returns their sorted waits in milliseconds.
func (f *fixture) measureCreates(b *testing.B, run func()) (waits []float64) {
	const interval = 5 * time.Millisecond
	signer := f.client.WithToken(f.cluster.File.Tokens["other"])
	ctx, cancel := context.WithCancel(b.Context())
	var mutex sync.Mutex
	var calls sync.WaitGroup
	calls.Go(func() {
		for arrival := time.Now(); ctx.Err() == nil; arrival = arrival.Add(interval) {
			time.Sleep(time.Until(arrival))
			calls.Go(func() {
				if _, err := signer.CreateEnvelope(b.Context(), shape{partyCount: 1, fileCount: 1, fileSize: 4e3}.newRequest()); err != nil {
					b.Error(err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				waits = append(waits, time.Since(arrival).Seconds()*1000)
			})
		}
	})
	run()
	cancel()
	calls.Wait()
	slices.Sort(waits)
	return waits
}

func BenchmarkCreatesBesideImport(b *testing.B) {
	f := startFixture(b)
	for _, s := range []importShape{{name: "none"}, {"1000x400KB", 1000, 1, 400e3}, {"8000x4KB", 8000, 1, 4e3}} {
		b.Run(s.name, func(b *testing.B) {
			for b.Loop() {
				run := func() { time.Sleep(2 * time.Second) }
				if s.lineCount > 0 {
					run = f.prepareCommand("import", s.writeManifest(b))(b)
				}
				startTime := time.Now()
				waits := f.measureCreates(b, run)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(time.Since(startTime).Seconds(), "s")
				b.ReportMetric(waits[len(waits)/2], "median-ms")
				b.ReportMetric(waits[len(waits)*99/100], "p99-ms")
			}
		})
	}
}
