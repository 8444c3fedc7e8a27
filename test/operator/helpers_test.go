// Package operator_test checks the operator's features, and the release, against clusters of real processes.
package operator_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/test/testcluster"
)

const (
	repositoryRoot = "../.."
	// personalMarker is part of every piece of personal data in these tests.
	personalMarker = "zq7personal"
	// jwsPrefix starts every token, seal and key change.
	jwsPrefix = "eyJ"
	// commandTimeout allows for a build with an empty cache.
	commandTimeout = 8 * time.Minute
)

func TestMain(m *testing.M) {
	// The nodes inherit these, so requireCleanLogs sees every message that the tests provoke.
	if os.Setenv("SERAFIN_LOG_LEVEL", "debug") != nil || os.Setenv("SERAFIN_LOG_FORMAT", "json") != nil {
		os.Exit(1)
	}
	testcluster.Main(m)
}

// command is a run of a program. environment is added to that of the test.
type command struct {
	directory, input string
	environment      []string
}

// tryProgram returns standard output. The error includes both outputs.
func (c command) tryProgram(t *testing.T, program string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	var output, errorOutput bytes.Buffer
	process := exec.CommandContext(ctx, program, arguments...)
	process.Dir, process.Stdin, process.Stdout, process.Stderr = c.directory, strings.NewReader(c.input), &output, &errorOutput
	process.Env = append(process.Environ(), c.environment...)
	if err := process.Run(); err != nil {
		return output.String(), fmt.Errorf("%s: %w\n%s%s", filepath.Base(program), err, &output, &errorOutput)
	}
	return output.String(), nil
}

func (c command) runProgram(t *testing.T, program string, arguments ...string) string {
	t.Helper()
	output, err := c.tryProgram(t, program, arguments...)
	require.NoError(t, err)
	return output
}

func decodeJSON[T any](t *testing.T, text string) (value T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &value), text)
	return value
}

func readFile(t *testing.T, elements ...string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(elements...))
	require.NoError(t, err)
	return string(content)
}

// fixture is a cluster whose logs are checked when the test ends.
type fixture struct {
	*testcluster.Cluster
	t           *testing.T
	clusterPath string
}

func startFixture(t *testing.T, options testcluster.Options) *fixture {
	options.ShardCount, options.RTT = 4, 10*time.Millisecond
	cluster := testcluster.Start(t, options)
	f := &fixture{Cluster: cluster, t: t, clusterPath: filepath.Join(cluster.Directory, clusterfile.Name)}
	t.Cleanup(f.requireCleanLogs)
	return f
}

func (f *fixture) requireCleanLogs() {
	paths, err := filepath.Glob(filepath.Join(f.Directory, "logs", "*.log"))
	require.NoError(f.t, err)
	require.NotEmpty(f.t, paths)
	for _, path := range paths {
		for line := range strings.Lines(readFile(f.t, path)) {
			// The last line may still be incomplete.
			require.True(f.t, json.Valid([]byte(line)) || !strings.HasSuffix(line, "\n"), "%s has a line that is not JSON: %s", path, line)
			require.NotContains(f.t, strings.ToLower(line), personalMarker, path)
			require.NotRegexp(f.t, jwsPrefix+`[\w-]{20,}\.|"d":`, line, path)
		}
	}
}

func (f *fixture) trySerafin(arguments ...string) (string, error) {
	return command{}.tryProgram(f.t, testcluster.GetExecutable(f.t), arguments...)
}

func (f *fixture) runSerafin(arguments ...string) string {
	f.t.Helper()
	return command{}.runProgram(f.t, testcluster.GetExecutable(f.t), arguments...)
}

type response struct {
	status int
	header http.Header
	body   string
}

// tryRequest sends one request to one node. token and body may be empty.
func (f *fixture) tryRequest(node, method, path, token, body string) (response, error) {
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.GetNode(node).URL+path, strings.NewReader(body))
	require.NoError(f.t, err)
	request.Close = true
	request.Header.Set("Content-Type", "application/json")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	received, err := (&http.Client{Timeout: testcluster.Timeout}).Do(request)
	if err != nil {
		return response{}, err
	}
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	return response{received.StatusCode, received.Header, string(content)}, err
}

// sendRequest returns the first response of a node, which may be starting.
func (f *fixture) sendRequest(node, method, path, token, body string) (result response) {
	f.t.Helper()
	f.WaitUntil(node+" answers", func() (err error) {
		result, err = f.tryRequest(node, method, path, token, body)
		if strings.Contains(result.body, "node "+node+" is starting") {
			return fmt.Errorf("%s serves only /healthz", node)
		}
		return err
	})
	return result
}

// waitForReport polls `serafin status` until isExpected accepts its output.
func (f *fixture) waitForReport(description string, isExpected func(*diagnostics.Report) bool) (report *diagnostics.Report) {
	f.t.Helper()
	f.WaitUntil(description, func() error {
		output, err := f.trySerafin("status", "--cluster", f.clusterPath, "--json")
		if err != nil {
			return err
		}
		if report = decodeJSON[*diagnostics.Report](f.t, output); !isExpected(report) {
			return fmt.Errorf("the report is %s", output)
		}
		return nil
	})
	return report
}

func listCodes(findings []diagnostics.Finding) (codes []string) {
	for _, finding := range findings {
		codes = append(codes, finding.Code)
	}
	return codes
}

// createEnvelope returns the id of an envelope that awaits the signature of p1.
func createEnvelope(t *testing.T, api *client.Client) string {
	t.Helper()
	receipt, err := api.CreateEnvelope(t.Context(), client.CreateRequest{
		IdempotencyKey: personalMarker + rand.Text(), Title: personalMarker, ExternalID: personalMarker, Metadata: map[string]string{personalMarker: personalMarker},
		Parties:   []client.Party{{ID: "p1", Name: personalMarker, Email: personalMarker + "@example.com"}},
		Documents: []client.File{client.NewFile(personalMarker+".pdf", []byte(personalMarker+rand.Text()))},
	})
	require.NoError(t, err)
	return receipt.EnvelopeID
}

func completeEnvelope(t *testing.T, api *client.Client) *client.Record {
	t.Helper()
	id := createEnvelope(t, api)
	_, err := api.ApplyAction(t.Context(), id, client.ActionRequest{Type: client.StepSign, PartyID: "p1", Metadata: map[string]string{"ip": personalMarker}})
	require.NoError(t, err)
	record, err := api.GetEnvelope(t.Context(), id)
	require.NoError(t, err)
	return record
}
