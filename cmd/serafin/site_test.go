package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cli/clusterfile"
)

// fakeSites records operator requests, and answers status requests from a list whose last entry repeats.
type fakeSites struct {
	clusterPath string
	urls        map[string]string

	mutex    sync.Mutex
	statuses []client.SiteStatus
	commands []string
}

func startFakeSites(t *testing.T, statuses ...client.SiteStatus) *fakeSites {
	t.Setenv(clusterclient.OperatorTokenVariable, "") // Restores the variable after the test.
	require.NoError(t, os.Unsetenv(clusterclient.OperatorTokenVariable))
	sites := &fakeSites{clusterPath: filepath.Join(t.TempDir(), clusterfile.Name), urls: map[string]string{}, statuses: statuses}
	cluster := clusterfile.File{OperatorToken: "operator"}
	for _, site := range []string{"a", "b"} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { sites.serveRequest(site, writer, request) }))
		t.Cleanup(server.Close)
		sites.urls[site] = server.URL
		cluster.Nodes = append(cluster.Nodes, clusterfile.Node{Site: site, URL: server.URL})
	}
	data, err := json.Marshal(cluster)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(sites.clusterPath, data, 0o600))
	return sites
}

func (s *fakeSites) serveRequest(site string, writer http.ResponseWriter, request *http.Request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case request.Header.Get("Authorization") != "Bearer operator":
		writer.WriteHeader(http.StatusUnauthorized)
	case request.URL.Path == "/v1/status":
		status := s.statuses[0]
		status.Site = site
		if len(s.statuses) > 1 {
			s.statuses = s.statuses[1:]
		}
		_ = json.NewEncoder(writer).Encode(status)
	default:
		body, _ := io.ReadAll(request.Body)
		s.commands = append(s.commands, site+" "+request.Method+" "+request.URL.Path+string(body))
		if request.Method == http.MethodPut {
			writer.WriteHeader(http.StatusNoContent)
			return
		}
		_, _ = io.WriteString(writer, `{"lost_steps":[{"tenant":"0f","envelope_id":"e1","version":3,"idempotency_key":"k"}]}`)
	}
}

func (s *fakeSites) getCommands() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.commands
}

func runSiteCommand(t *testing.T, arguments ...string) (string, error) {
	var output strings.Builder
	root := newRootCommand()
	root.SetArgs(append([]string{"site"}, arguments...))
	root.SetOut(&output)
	err := root.ExecuteContext(t.Context())
	return output.String(), err
}

func TestSiteDrainWaitsForEveryCondition(t *testing.T) {
	drained := client.SiteStatus{Mode: client.ModeDraining, State: client.StateInSync, ShardsTotal: 4, ShardsHandedOff: 4}
	partial, catchingUp, takenOver, obstructed := drained, drained, drained, drained
	obstructed.TakeoverObstacle = "no witness"
	partial.ShardsHandedOff, catchingUp.State, takenOver.ShardsTakenOver = 3, client.StateCatchingUp, 1
	sites := startFakeSites(t, partial, catchingUp, takenOver, obstructed, drained)

	output, err := runSiteCommand(t, "drain", "b", "--cluster", sites.clusterPath)
	require.NoError(t, err)
	require.Equal(t, 5, strings.Count(output, "shards handed off"), output)
	require.True(t, strings.HasSuffix(output, "Site b is drained and safe to stop.\n"), output)
	require.Equal(t, []string{`b PUT /v1/admin/site/mode{"mode":"draining"}`}, sites.getCommands())
}

func TestSiteDrainDoesNotTrustItsFirstStatus(t *testing.T) {
	drained := client.SiteStatus{Mode: client.ModeDraining, State: client.StateInSync, ShardsTotal: 4, ShardsHandedOff: 4}
	obstructed := drained
	obstructed.TakeoverObstacle = "no witness"
	output, err := runSiteCommand(t, "drain", "b", "--cluster", startFakeSites(t, drained, obstructed, drained).clusterPath)
	require.NoError(t, err)
	require.Contains(t, output, obstructed.TakeoverObstacle)
}

func TestSiteDrainFailsOnAnObstacleBeforeTheHandoff(t *testing.T) {
	const obstructedPollCount = 80 // These take at least 20 s.
	obstructed := client.SiteStatus{Mode: client.ModeDraining, State: client.StateAlone, ShardsTotal: 4, TakeoverObstacle: "no peer"}
	drained := client.SiteStatus{Mode: client.ModeDraining, State: client.StateInSync, ShardsTotal: 4, ShardsHandedOff: 4}
	statuses := append(slices.Repeat([]client.SiteStatus{obstructed}, obstructedPollCount), drained)
	_, err := runSiteCommand(t, "drain", "b", "--cluster", startFakeSites(t, statuses...).clusterPath)
	require.ErrorContains(t, err, obstructed.TakeoverObstacle)
}

func TestSiteFenceAndResume(t *testing.T) {
	sites := startFakeSites(t, client.SiteStatus{})
	_, err := runSiteCommand(t, "fence", "a", "--url", sites.urls["a"], "--token", "operator")
	require.NoError(t, err)
	_, err = runSiteCommand(t, "resume", "a", "--cluster", sites.clusterPath)
	require.NoError(t, err)
	require.Equal(t, []string{`a PUT /v1/admin/site/mode{"mode":"fenced"}`, `a PUT /v1/admin/site/mode{"mode":"active"}`}, sites.getCommands())
}

func TestSiteDeclareDestroyedGoesToTheOtherSite(t *testing.T) {
	sites := startFakeSites(t)
	output, err := runSiteCommand(t, "declare-destroyed", "a", "--cluster", sites.clusterPath, "--confirm-data-loss")
	require.NoError(t, err)
	require.Contains(t, output, `lost step: tenant=0f envelope_id=e1 version=3 idempotency_key="k"`)
	require.Equal(t, []string{"b POST /v1/admin/site/declare-peer-destroyed"}, sites.getCommands())
}

func TestSiteGuardsSendNoCommand(t *testing.T) {
	sites := startFakeSites(t, client.SiteStatus{})
	for expectedError, arguments := range map[string][]string{
		"--confirm-data-loss":  {"declare-destroyed", "a", "--cluster", sites.clusterPath},
		"must go to site b":    {"declare-destroyed", "a", "--confirm-data-loss", "--url", sites.urls["a"], "--token", "operator"},
		`invalid argument "c"`: {"drain", "c", "--cluster", sites.clusterPath},
		"--cluster or --url":   {"fence", "a"},
		"no operator token":    {"fence", "a", "--url", sites.urls["a"]},
		"HTTP 401":             {"fence", "a", "--cluster", sites.clusterPath, "--token", "tenant"},
	} {
		_, err := runSiteCommand(t, arguments...)
		require.ErrorContains(t, err, expectedError)
	}
	require.Empty(t, sites.getCommands())
}
