// Package timing_test times each feature through plain HTTP, the Go client and the command line. It has only benchmarks:
//
//	go test -run '^$' -bench . -benchtime 3x ./test/timing
//
// journal/interface-timing.md describes the method.
package timing_test

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

// fixture sends all requests to site a of a cluster with a round trip of 30 ms.
type fixture struct {
	cluster *testcluster.Cluster
	client  *client.Client
}

func startFixture(b *testing.B) *fixture {
	cluster := testcluster.Start(b, testcluster.Options{RTT: 30 * time.Millisecond})
	return &fixture{cluster: cluster, client: cluster.NewSiteClient("a")}
}

// operation prepares one iteration, and returns the part that is timed.
type operation func(b *testing.B) (run func())

// interfaces holds the same feature for each interface that has it.
type interfaces struct{ http, client, cli operation }

// compareInterfaces reports the median and the maximum of the iterations.
func compareInterfaces(b *testing.B, name string, feature interfaces) {
	for index, prepare := range []operation{feature.http, feature.client, feature.cli} {
		if prepare == nil {
			continue
		}
		b.Run(name+"/"+[]string{"http", "client", "cli"}[index], func(b *testing.B) {
			var milliseconds []float64
			for b.Loop() {
				run, startTime := prepare(b), time.Now()
				run()
				milliseconds = append(milliseconds, time.Since(startTime).Seconds()*1000)
			}
			slices.Sort(milliseconds)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(milliseconds[len(milliseconds)/2], "median-ms")
			b.ReportMetric(slices.Max(milliseconds), "max-ms")
		})
	}
}

// sendRequest copies the response's body to output. header holds names and values in alternation.
func (f *fixture) sendRequest(b *testing.B, method, path string, body []byte, output io.Writer, header ...string) {
	request, err := http.NewRequestWithContext(b.Context(), method, f.cluster.File.GetURLs("a")[0]+path, bytes.NewReader(body))
	require.NoError(b, err)
	request.Header.Set("Authorization", "Bearer "+f.cluster.File.Tokens[testcluster.Tenant])
	for pair := range slices.Chunk(header, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(b, err)
	defer response.Body.Close()
	require.Less(b, response.StatusCode, http.StatusMultipleChoices, "%s %s", method, path)
	// Hiding ReadFrom avoids the 8 KiB reads of io.Discard.
	_, err = io.CopyBuffer(struct{ io.Writer }{output}, response.Body, make([]byte, 64<<10))
	require.NoError(b, err)
}

func (f *fixture) prepareGet(path string, header ...string) operation {
	return func(b *testing.B) func() {
		return func() { f.sendRequest(b, http.MethodGet, path, nil, io.Discard, header...) }
	}
}

func (f *fixture) preparePost(b *testing.B, path string, request any) func() {
	body, err := json.Marshal(request)
	require.NoError(b, err)
	return func() { f.sendRequest(b, http.MethodPost, path, body, io.Discard, "Content-Type", "application/json") }
}

// prepareCall is for a call of the client that needs no preparation.
func prepareCall(call func(b *testing.B) error) operation {
	return func(b *testing.B) func() { return func() { require.NoError(b, call(b)) } }
}

// prepareProcess runs serafin in an empty directory, and discards its output.
func prepareProcess(environment []string, arguments ...string) operation {
	return func(b *testing.B) func() {
		var notes strings.Builder
		command := exec.CommandContext(b.Context(), testcluster.GetExecutable(b), arguments...)
		command.Dir, command.Env, command.Stderr = b.TempDir(), environment, &notes
		return func() { require.NoError(b, command.Run(), "%s", &notes) }
	}
}

func (f *fixture) getClusterPath() string {
	return filepath.Join(f.cluster.Directory, clusterfile.Name)
}

func (f *fixture) prepareCommand(arguments ...string) operation {
	environment := []string{"SERAFIN_CLUSTER=" + f.getClusterPath(), "SERAFIN_TENANT=" + testcluster.Tenant}
	return prepareProcess(environment, slices.Concat(arguments, []string{"--site", "a"})...)
}

func newContent(size int) []byte {
	content := make([]byte, size)
	rand.Read(content)
	return content
}

// writeFiles returns the paths of count new files.
func writeFiles(b *testing.B, count, size int) (paths []string) {
	directory := b.TempDir()
	for index := range count {
		paths = append(paths, filepath.Join(directory, fmt.Sprintf("%d.pdf", index)))
		require.NoError(b, os.WriteFile(paths[index], newContent(size), 0o600))
	}
	return paths
}

func newParty(index int) client.Party {
	return client.Party{ID: fmt.Sprint("p", index+1), Name: fmt.Sprint("Employee ", index), Email: fmt.Sprintf("employee%d@example.com", index)}
}

// shape is the size of an envelope.
type shape struct {
	name                            string
	partyCount, fileCount, fileSize int
}

func (s shape) newRequest() client.CreateRequest {
	request := client.CreateRequest{Title: s.name}
	for index := range s.partyCount {
		request.Parties = append(request.Parties, newParty(index))
	}
	for index := range s.fileCount {
		request.Documents = append(request.Documents, client.NewFile(fmt.Sprintf("%d.pdf", index), newContent(s.fileSize)))
	}
	return request
}

// prepareSend runs `serafin send` with new files.
func (f *fixture) prepareSend(s shape) operation {
	return func(b *testing.B) func() {
		arguments := append([]string{"send"}, writeFiles(b, s.fileCount, s.fileSize)...)
		for index := range s.partyCount {
			arguments = append(arguments, "--signer", newParty(index).Email)
		}
		return f.prepareCommand(arguments...)(b)
	}
}

func (f *fixture) createEnvelope(b *testing.B, request client.CreateRequest) string {
	receipt, err := f.client.CreateEnvelope(b.Context(), request)
	require.NoError(b, err)
	return receipt.EnvelopeID
}

// compareExport times the export of an envelope, and the verification of that export.
func (f *fixture) compareExport(b *testing.B, name, envelopeID string) {
	compareInterfaces(b, "export/"+name, interfaces{cli: f.prepareCommand("export", envelopeID)})
	compareInterfaces(b, "verify/"+name, interfaces{cli: func(b *testing.B) func() {
		path := filepath.Join(b.TempDir(), "export.zip")
		f.prepareCommand("export", envelopeID, "--output", path)(b)()
		return prepareProcess(nil, "verify", path, "--integrity-only")(b)
	}})
}
