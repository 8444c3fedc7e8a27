package operator_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/test/testcluster"
)

// shortenPeerCertificate makes the certificate of process expire in two days.
func (f *fixture) shortenPeerCertificate(process string) {
	getPath := func(directory, name string) string { return filepath.Join(f.Directory, "config", directory, name) }
	authority, err := tls.LoadX509KeyPair(getPath("operator", "ca.pem"), getPath("operator", "ca-key.pem"))
	require.NoError(f.t, err)
	peer, err := tls.LoadX509KeyPair(getPath(process, "peer.pem"), getPath(process, "peer-key.pem"))
	require.NoError(f.t, err)
	peer.Leaf.NotAfter = time.Now().Add(48 * time.Hour)
	encoded, err := x509.CreateCertificate(rand.Reader, peer.Leaf, authority.Leaf, peer.Leaf.PublicKey, authority.PrivateKey)
	require.NoError(f.t, err)
	require.NoError(f.t, os.WriteFile(getPath(process, "peer.pem"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
}

func (f *fixture) waitForSummary(code, text string) {
	f.waitForReport(code+" is reported", func(report *diagnostics.Report) bool {
		return slices.ContainsFunc(report.Findings, func(finding diagnostics.Finding) bool {
			return finding.Code == code && strings.Contains(finding.Summary, text)
		})
	})
}

func TestCredentialsAreReplacedWithoutRestart(t *testing.T) {
	t.Parallel()
	previous := testcluster.GetReleaseExecutable(t, "04f48ff")
	f := startFixture(t, testcluster.Options{})
	operatorDirectory := filepath.Join(f.Directory, "config", "operator")

	t.Log("Expiring certificates are reported until they are renewed.")
	f.shortenPeerCertificate("witness")
	f.waitForSummary("certificate_expiring", "peer.pem of [witness]")
	f.shortenPeerCertificate("b2")
	f.waitForSummary("certificate_expiring", "b2")
	f.runSerafin("cert", "renew", "--dir", f.Directory)
	f.ApplyFaults("kill a1", "start a1")
	f.waitForReport("the cluster is healthy", func(report *diagnostics.Report) bool {
		return len(report.Findings) == 0 && report.Sites[0].WitnessCertificates != nil
	})
	f.repeatSerafin("keys", "rotate-seal-key", "--dir", f.Directory)

	t.Log("A token of the previous release is reported as expiring, and revoked with its tenant.")
	expiring := strings.TrimSpace(command{}.runProgram(t, previous, "token", "--dir", f.Directory, "--tenant", testcluster.Tenant, "--lifetime", "48h"))
	earlier, _ := f.issueToken()
	f.requireTokenStatus(http.StatusOK, expiring, []string{"b3"})
	f.waitForSummary("token_expiring", `tenant "demo"`)
	f.repeatSerafin("token", "revoke", "--tenant", testcluster.Tenant, "--dir", f.Directory)
	later, _ := f.issueToken()
	// The endpoint of waitForTokenStatus answers 403 to a tenant's valid token.
	for token, expected := range map[string]int{expiring: 401, earlier: 401, later: 403, f.File.Tokens["other"]: 403} {
		f.waitForTokenStatus(expected, token, allNodes)
	}
	require.Contains(t, f.runSerafin("keys", "list", "--dir", f.Directory), "tokens revoked up to")

	t.Log("An expired operator token names its remedy, which revives no revoked token.")
	f.runSerafin("token", "renew", "--dir", operatorDirectory, "--lifetime", "1s")
	f.WaitUntil("the token has expired", func() error {
		if _, err := f.trySerafin("node", "list", "a", "--dir", operatorDirectory); !strings.Contains(fmt.Sprint(err), "serafin token renew") {
			return fmt.Errorf("node list returned: %w", err)
		}
		return nil
	})
	require.Contains(t, f.runSerafin("token", "renew", "--dir", operatorDirectory), "is revoked, and is not renewed")
	f.repeatSerafin("node", "list", "a", "--dir", operatorDirectory)
}
