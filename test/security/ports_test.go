package security_test

import (
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/internal/net/pki"
	"serafin.example/store/test/testcluster"
)

// publicPaths need no token. /status is a static page, whose script sends the operator's token.
var publicPaths = []string{"/healthz", "/readyz", "/v1/keys", "/openapi.json", "/status"}

func TestPortsRequireCredentials(t *testing.T) {
	cluster := startCluster(t)
	for name, test := range map[string]func(*testing.T, *testcluster.Cluster){
		"OnlyConfiguredPortsListen":      testListeningPorts,
		"APINeedsToken":                  testAPIToken,
		"PublicPathsRevealNoSecret":      testPublicPaths,
		"PeerPortsNeedCertificate":       testPeerCertificate,
		"PeerPortsDoNotAnswerPlaintext":  testPlaintext,
		"SecretsAndControlSocketPrivate": testFileModes,
	} {
		t.Run(name, func(t *testing.T) { test(t, cluster) })
	}
}

// listListeningPorts returns the TCP ports on which a process of the cluster listens.
func listListeningPorts(t *testing.T, pid int) (ports []string) {
	const localAddressColumn, stateColumn, inodeColumn, listenState = 1, 3, 9, "0A"
	descriptors, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	require.NoError(t, err)
	isOwned := map[string]bool{}
	for _, descriptor := range descriptors {
		target, _ := os.Readlink(descriptor) // The descriptor may have been closed.
		isOwned[target] = true
	}
	for _, name := range []string{"tcp", "tcp6"} {
		table, _ := os.ReadFile(fmt.Sprintf("/proc/%d/net/%s", pid, name)) // IPv6 may be disabled.
		for line := range strings.Lines(string(table)) {
			if columns := strings.Fields(line); columns[stateColumn] == listenState && isOwned["socket:["+columns[inodeColumn]+"]"] {
				_, hexadecimal, _ := strings.Cut(columns[localAddressColumn], ":")
				port, err := strconv.ParseUint(hexadecimal, 16, 16)
				require.NoError(t, err)
				ports = append(ports, strconv.FormatUint(port, 10))
			}
		}
	}
	slices.Sort(ports)
	return slices.Compact(ports)
}

func testListeningPorts(t *testing.T, cluster *testcluster.Cluster) {
	getPort := func(address string) string { return (&url.URL{Host: address}).Port() }
	topology := loadProcess(t, cluster, "a1").Cluster
	for _, node := range topology.Nodes {
		expected := []string{getPort(node.APIAddress), getPort(node.PeerAddress)}
		require.ElementsMatch(t, expected, listListeningPorts(t, cluster.GetNode(node.ID.String()).PID), node.ID)
	}
	require.Equal(t, []string{getPort(topology.Witness.Address)}, listListeningPorts(t, cluster.File.Witness.PID))
}

// listInvalidAuthorizations includes an operator's claims with no signature, a tenant's signature, and an unknown key.
func listInvalidAuthorizations(t *testing.T, cluster *testcluster.Cluster) []string {
	operator, tenant := strings.Split(cluster.File.OperatorToken, "."), strings.Split(cluster.File.Tokens[testcluster.Tenant], ".")
	info, err := auth.InspectToken(cluster.File.OperatorToken)
	require.NoError(t, err)
	foreignKey, err := auth.NewSigningKey()
	require.NoError(t, err)
	foreignKey.KeyID = info.KeyID
	foreignToken, err := auth.IssueToken(foreignKey, info.Claims)
	require.NoError(t, err)
	unsignedHeader := base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, `{"alg":"none","kid":%q}`, info.KeyID))
	return []string{
		"", "Bearer", "Basic " + cluster.File.OperatorToken, "Bearer " + foreignToken,
		"Bearer " + unsignedHeader + "." + operator[1] + ".", "Bearer " + operator[0] + "." + operator[1] + "." + tenant[2],
	}
}

func testAPIToken(t *testing.T, cluster *testcluster.Cluster) {
	address := cluster.GetNode("a1").URL
	var document struct {
		Paths map[string]map[string]json.RawMessage
	}
	require.NoError(t, json.Unmarshal([]byte(endpoint{url: address}.sendRequest(t, request{method: http.MethodGet, path: "/openapi.json"}).body), &document))
	for _, path := range []string{"/metrics", "/debug/pprof/", "/debug/pprof/heap", "/debug/pprof/cmdline", "/debug/pprof/profile", "/debug/pprof/trace"} {
		document.Paths[path] = map[string]json.RawMessage{"get": nil}
	}
	authorizations, parameterPattern := listInvalidAuthorizations(t, cluster), regexp.MustCompile(`\{\w+\}`)
	for pattern, operations := range document.Paths {
		if slices.Contains(publicPaths, pattern) {
			continue
		}
		for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodPost, http.MethodPut, http.MethodDelete, http.MethodOptions} {
			sent := request{method: method, path: parameterPattern.ReplaceAllString(pattern, "a1")}
			expectedStatuses := []int{http.StatusUnauthorized, http.StatusMethodNotAllowed}
			if _, isDocumented := operations[strings.ToLower(method)]; isDocumented {
				expectedStatuses = expectedStatuses[:1]
				if strings.HasPrefix(pattern, "/v1/admin/") || !strings.HasPrefix(pattern, "/v1/") {
					tenant := newEndpoint(cluster, "a1", cluster.File.Tokens[testcluster.Tenant])
					require.Equal(t, http.StatusForbidden, tenant.sendRequest(t, sent).status, sent)
				}
			}
			for index, authorization := range authorizations {
				require.Contains(t, expectedStatuses, endpoint{address, authorization}.sendRequest(t, sent).status, "%v with authorization %d", sent, index)
			}
		}
	}
	for _, path := range []string{"/", "/debug/vars", "/healthz/../metrics", "//metrics", "/status/../v1/admin/status", "/v1/keys/%2e%2e/status"} {
		status := endpoint{url: address}.sendRequest(t, request{method: http.MethodGet, path: path}).status
		require.Contains(t, []int{http.StatusUnauthorized, http.StatusNotFound}, status, path)
	}
}

func testPublicPaths(t *testing.T, cluster *testcluster.Cluster) {
	for _, path := range publicPaths {
		var bodies []string
		for _, node := range []string{"a1", "b2"} {
			received := endpoint{url: cluster.GetNode(node).URL}.sendRequest(t, request{method: http.MethodGet, path: path})
			require.Equal(t, http.StatusOK, received.status, path)
			require.NotRegexp(t, `"d"\s*:|`+loadProcess(t, cluster, node).ID, received.body, "%s has a private key or the cluster's id", path)
			bodies = append(bodies, received.body)
		}
		require.Equal(t, bodies[0], bodies[1], "%s depends on the node", path)
	}
}

// testPeerCertificate dials a2 directly, and b1 and the witness through the proxy.
func testPeerCertificate(t *testing.T, cluster *testcluster.Cluster) {
	process := loadProcess(t, cluster, "a1")
	foreignAuthority, err := pki.NewAuthority()
	require.NoError(t, err)
	foreignCertificate, err := pki.IssueCertificate(foreignAuthority, process.Self.GetCertificateName())
	require.NoError(t, err)
	targets, member := []ids.NodeID{ids.NewNodeID(ids.SiteA, 2), ids.NewNodeID(ids.SiteB, 1), ids.Witness}, startTransport(t, process)
	for name, certificate := range map[string]tls.Certificate{
		"none":              {},
		"foreign authority": foreignCertificate,
		"wrong private key": {Certificate: process.GetCertificates().Peer.Certificate, PrivateKey: foreignCertificate.PrivateKey},
	} {
		changed := loadProcess(t, cluster, "a1")
		changed.GetCertificates().Peer = certificate
		untrusted := startTransport(t, changed)
		for _, target := range targets {
			cluster.WaitUntil("a member reaches "+target.String(), func() error { return checkReachable(t, member, target) })
			require.Error(t, checkReachable(t, untrusted, target), "%s accepted the certificate %q", target, name)
		}
	}
}

func testPlaintext(t *testing.T, cluster *testcluster.Cluster) {
	process := loadProcess(t, cluster, "a1")
	for _, address := range []string{process.Nodes[0].PeerAddress, process.Witness.Address, process.GatewayAddress} {
		connection, err := net.Dial("tcp", address)
		require.NoError(t, err)
		require.NoError(t, connection.SetDeadline(time.Now().Add(testcluster.Timeout)))
		_, err = io.WriteString(connection, "GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n")
		require.NoError(t, err)
		answer, err := io.ReadAll(connection)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded, address)
		require.Empty(t, answer, address)
		require.NoError(t, connection.Close())
	}
}

// testFileModes checks the credential of the supervisor's control socket, which is the user id.
func testFileModes(t *testing.T, cluster *testcluster.Cluster) {
	for _, name := range []string{"control.sock", "cluster.json", "config", "data", "logs"} {
		info, err := os.Stat(filepath.Join(cluster.Directory, name))
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, "%s has mode %s", name, info.Mode())
	}
}
