package operator_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/domain/keychange"
	"serafin.example/store/test/testcluster"
)

// waitForTokenStatus uses a route that a node serves as soon as it verifies tokens.
func (f *fixture) waitForTokenStatus(expectedStatus int, token string, nodes []string) {
	f.t.Helper()
	for _, node := range nodes {
		f.WaitUntil(fmt.Sprint(node, " answers ", expectedStatus), func() error {
			if result := f.sendRequest(node, http.MethodGet, keychange.Path, token, ""); result.status != expectedStatus {
				return fmt.Errorf("the answer is %d %s", result.status, result.body)
			}
			return nil
		})
	}
}

func (f *fixture) issueOperatorToken(flags ...string) string {
	return strings.TrimSpace(f.runSerafin(append([]string{"token", "--dir", f.Directory, "--operator"}, flags...)...))
}

// repeatSerafin repeats a command until it succeeds.
func (f *fixture) repeatSerafin(arguments ...string) {
	f.t.Helper()
	f.WaitUntil(fmt.Sprintf("%q succeeds", arguments[:2]), func() error {
		_, err := f.trySerafin(arguments...)
		return err
	})
}

func TestKeyChangesReachFencedSite(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	revoked, revokedID := f.issueToken()
	f.repeatSerafin("site", "fence", "a", "--cluster", f.clusterPath)
	f.ApplyFaults("stop a")
	_, _ = f.trySerafin("token", "revoke", revokedID, "--dir", f.Directory) // It fails, because only site b confirms.
	f.repeatSerafin("keys", "rotate-token-key", "--dir", f.Directory)
	current := f.issueOperatorToken()

	f.ApplyFaults("cut a b", "start a")
	f.waitForTokenStatus(http.StatusUnauthorized, current, siteANodes)
	f.repeatSerafin("status", "--cluster", f.clusterPath, "--token", current)
	f.ApplyFaults("heal")
	f.waitForTokenStatus(http.StatusUnauthorized, revoked, siteANodes)
	f.waitForTokenStatus(http.StatusOK, current, siteANodes)
	f.repeatSerafin("site", "resume", "a", "--cluster", f.clusterPath, "--token", current)
}

func TestSurvivorThatMissedRotationIsAdministered(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	f.ApplyFaults("kill b")
	f.repeatSerafin("keys", "rotate-token-key", "--dir", f.Directory)
	missed := f.issueOperatorToken()
	f.ApplyFaults("kill a", "start b")
	f.waitForTokenStatus(http.StatusUnauthorized, missed, siteBNodes)
	f.repeatSerafin("keys", "rotate-token-key", "--dir", f.Directory)
	f.waitForTokenStatus(http.StatusOK, f.issueOperatorToken(), siteBNodes)
	f.waitForTokenStatus(http.StatusOK, missed, siteBNodes)
}

func TestRotationAtASiteThatMissedOneIsTheNewest(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	f.ApplyFaults("kill b")
	for range 5 {
		f.repeatSerafin("keys", "rotate-token-key", "--dir", f.Directory)
	}
	missed := f.issueOperatorToken()
	f.ApplyFaults("kill a", "start b")
	f.repeatSerafin("keys", "rotate-token-key", "--dir", f.Directory)
	f.ApplyFaults("start a")
	f.waitForTokenStatus(http.StatusOK, f.issueOperatorToken(), siteANodes)
	f.repeatSerafin("keys", "retire-token-keys", "--dir", f.Directory)
	f.waitForTokenStatus(http.StatusUnauthorized, missed, siteANodes)
}

func TestRetirementCoversKeysThatNoReachableNodeKnows(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	f.ApplyFaults("kill b")
	f.repeatSerafin("keys", "rotate-token-key", "--dir", f.Directory)
	missed := f.issueOperatorToken()
	f.repeatSerafin("keys", "rotate-token-key", "--dir", f.Directory)
	f.ApplyFaults("kill a", "start b")
	f.repeatSerafin("keys", "rotate-token-key", "--dir", f.Directory)
	f.waitForText("site a may still accept", func() string {
		_, err := f.trySerafin("keys", "retire-token-keys", "--dir", f.Directory)
		return fmt.Sprint(err)
	})
	f.ApplyFaults("start a")
	f.waitForTokenStatus(http.StatusOK, f.issueOperatorToken(), siteANodes)
	f.waitForTokenStatus(http.StatusUnauthorized, missed, siteANodes)
}

func TestRevocationFailsUntilBothSitesHaveIt(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	f.repeatSerafin("keys", "rotate-token-key", "--dir", f.Directory)
	retired := []string{f.File.OperatorToken, f.issueOperatorToken()}
	f.repeatSerafin("keys", "rotate-token-key", "--dir", f.Directory)
	revoked, revokedID := f.issueToken()
	commands := [][]string{{"token", "revoke", revokedID, "--dir", f.Directory}, {"keys", "retire-token-keys", "--dir", f.Directory}}

	f.ApplyFaults("kill b")
	for _, arguments := range slices.Repeat(commands, 2) {
		_, err := f.trySerafin(arguments...)
		require.ErrorContains(t, err, "site b may still accept")
	}
	for _, token := range append(retired, revoked) {
		f.requireTokenStatus(http.StatusUnauthorized, token, siteANodes)
	}
	f.ApplyFaults("cut a b", "start b")
	for _, arguments := range commands {
		f.repeatSerafin(arguments...)
	}
	for _, token := range append(retired, revoked) {
		f.waitForTokenStatus(http.StatusUnauthorized, token, siteBNodes)
	}
}

func TestStartingNodeWaitsForRevocations(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	revoked, revokedID := f.issueToken()
	f.ApplyFaults("kill a3")
	f.repeatSerafin("token", "revoke", revokedID, "--dir", f.Directory)
	f.ApplyFaults("kill b", "kill a1", "pause a2", "start a3")
	f.WaitUntil("a3 names what it waits for", func() error {
		result, err := f.tryRequest("a3", http.MethodGet, keychange.Path, revoked, "")
		if err != nil {
			return err
		}
		require.Equal(t, http.StatusServiceUnavailable, result.status, "403 would mean that a3 takes the token for a valid tenant's")
		if !strings.Contains(result.body, "key changes") {
			return fmt.Errorf("the answer is %s", result.body)
		}
		return nil
	})
	f.ApplyFaults("resume a2")
	f.requireTokenStatus(http.StatusUnauthorized, revoked, []string{"a3"})
}

func TestProxyCannotReadSealKey(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	directory := filepath.Join(f.Directory, "config", "operator")
	file, err := clusterfile.Read(filepath.Join(directory, clusterfile.Name))
	require.NoError(t, err)
	target, err := url.Parse(file.Nodes[0].URL)
	require.NoError(t, err)
	var bodySize atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		bodySize.Add(int64(len(body)))
		for _, segment := range regexp.MustCompile(`[\w-]+`).FindAllString(string(body), -1) {
			decoded, _ := base64.RawURLEncoding.DecodeString(segment) // Member names are not Base64.
			assert.NotContains(t, string(decoded), `"d":"`)
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	file.Nodes[0].URL = proxy.URL
	require.NoError(t, file.Write(filepath.Join(directory, clusterfile.Name)))
	output := f.runSerafin("keys", "rotate-seal-key", "--dir", directory)
	require.Positive(t, bodySize.Load())
	require.Contains(t, output, getSealKeyID(t, completeEnvelope(t, f.NewClient()))+" is current on 6 of 6 nodes")
}

func TestReadOnlyTokenChangesNothing(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	token := f.issueOperatorToken("--read-only")
	for _, path := range append(listOperatorPaths(createEnvelope(t, f.NewClient())), "/v1/status", "/v1/admin/nodes") {
		require.Equal(t, http.StatusOK, f.sendRequest("a1", http.MethodGet, path, token, "").status, path)
	}
	for _, path := range []string{"/v1/envelopes", "/v1/admin/forks/e1", "/debug/pprof/heap"} {
		require.Equal(t, http.StatusForbidden, f.sendRequest("a1", http.MethodGet, path, token, "").status, path)
	}
	document := decodeJSON[struct{ Paths map[string]map[string]any }](t, f.sendRequest("a1", http.MethodGet, "/openapi.json", "", "").body)
	require.Contains(t, document.Paths, "/v1/admin/site/mode")
	for pattern, operations := range document.Paths {
		for _, method := range []string{http.MethodPost, http.MethodPut, http.MethodDelete} {
			if path := regexp.MustCompile(`\{\w+\}`).ReplaceAllString(pattern, "a1"); operations[strings.ToLower(method)] != nil {
				require.Equal(t, http.StatusForbidden, f.sendRequest("a1", method, path, token, "").status, "%s %s", method, path)
			}
		}
	}
}
