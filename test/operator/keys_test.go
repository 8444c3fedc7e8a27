package operator_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/domain/keychange"
	"serafin.example/store/internal/net/pki"
	"serafin.example/store/internal/server/keyring"
	"serafin.example/store/test/testcluster"
)

var (
	siteANodes = []string{"a1", "a2", "a3"}
	siteBNodes = []string{"b1", "b2", "b3"}
	allNodes   = []string{"a1", "a2", "a3", "b1", "b2", "b3"}
)

func (f *fixture) issueToken() (token, id string) {
	token = strings.TrimSpace(f.runSerafin("token", "--dir", f.Directory, "--tenant", testcluster.Tenant))
	output := command{input: token}.runProgram(f.t, testcluster.GetExecutable(f.t), "token", "inspect", "--json")
	return token, decodeJSON[struct{ ID string }](f.t, output).ID
}

// requireTokenStatus checks the very first response of each node.
func (f *fixture) requireTokenStatus(expectedStatus int, token string, nodes []string) {
	f.t.Helper()
	for _, node := range nodes {
		result := f.sendRequest(node, http.MethodGet, "/v1/status", token, "")
		require.Equal(f.t, expectedStatus, result.status, "%s: %s", node, result.body)
	}
}

// wipeNode also removes the copy of the key changes that outlives the data disk.
func (f *fixture) wipeNode(node string) {
	f.ApplyFaults("wipe " + node)
	require.NoError(f.t, os.Remove(filepath.Join(f.Directory, "config", node, keyring.FileName)))
}

func TestTokenRevocationAndRotation(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	revoked, revokedID := f.issueToken()
	old, _ := f.issueToken()
	f.requireTokenStatus(http.StatusOK, revoked, allNodes)

	t.Log("A site that was down rejects the token from its first response on.")
	f.ApplyFaults("kill b")
	output, err := f.trySerafin("token", "revoke", revokedID, "--dir", f.Directory)
	require.ErrorContains(t, err, "site b may still accept the token")
	require.Contains(t, output, "on 3 of 6 nodes")
	f.requireTokenStatus(http.StatusUnauthorized, revoked, siteANodes)
	f.ApplyFaults("start b")
	f.requireTokenStatus(http.StatusUnauthorized, revoked, siteBNodes)
	f.requireTokenStatus(http.StatusOK, old, allNodes)

	t.Log("The revocation survives a restart while the other site is down.")
	f.ApplyFaults("kill a", "kill b", "start b")
	f.requireTokenStatus(http.StatusUnauthorized, revoked, siteBNodes)

	t.Log("A site that starts behind a cut link gets the new token key after the link is restored.")
	outdatedDirectory := filepath.Join(t.TempDir(), "operator")
	require.NoError(t, os.CopyFS(outdatedDirectory, os.DirFS(filepath.Join(f.Directory, "config", "operator"))))
	f.runSerafin("keys", "rotate-token-key", "--dir", f.Directory)
	current, _ := f.issueToken()
	f.requireTokenStatus(http.StatusOK, current, siteBNodes)
	f.ApplyFaults("cut a b", "start a")
	f.requireTokenStatus(http.StatusUnauthorized, current, siteANodes)
	f.ApplyFaults("heal")
	for _, node := range siteANodes {
		f.WaitUntil(node+" accepts the new key", func() error {
			if result := f.sendRequest(node, http.MethodGet, "/v1/status", current, ""); result.status != http.StatusOK {
				return fmt.Errorf("the status is %d", result.status)
			}
			return nil
		})
	}
	f.requireTokenStatus(http.StatusOK, old, allNodes)

	t.Log("Only the directory with the newest key can retire the others.")
	_, err = f.trySerafin("keys", "retire-token-keys", "--dir", outdatedDirectory)
	require.ErrorContains(t, err, "outdated copy")
	f.wipeNode("a2")
	f.runSerafin("keys", "retire-token-keys", "--dir", f.Directory)
	f.ApplyFaults("start a2")
	f.requireTokenStatus(http.StatusUnauthorized, old, allNodes)
	f.requireTokenStatus(http.StatusOK, current, allNodes)
	reissued, err := clusterfile.Read(filepath.Join(f.Directory, "config", "operator", clusterfile.Name))
	require.NoError(t, err)
	f.requireTokenStatus(http.StatusOK, reissued.OperatorToken, siteANodes[:1])
	require.Regexp(t, `token +`+revokedID+` +revoked`, f.runSerafin("keys", "list", "--dir", f.Directory))

	t.Log("An operator token alone changes nothing, and neither does a minority of nodes suffice.")
	foreignAuthority, err := pki.NewAuthority()
	require.NoError(t, err)
	change, err := keychange.SignChange(foreignAuthority.PrivateKey, keychange.Change{Kind: keychange.RevokeToken, ID: revokedID})
	require.NoError(t, err)
	require.Equal(t, http.StatusBadRequest, f.sendRequest("a1", http.MethodPost, keychange.Path, reissued.OperatorToken, `{"change":"`+change+`"}`).status)
	_, err = f.trySerafin("token", "revoke", current[1:], "--dir", f.Directory)
	require.ErrorContains(t, err, "not a token id")
	f.ApplyFaults("kill b", "kill a1", "kill a2")
	_, err = f.trySerafin("token", "revoke", revokedID, "--dir", f.Directory)
	require.ErrorContains(t, err, "no majority")
}

func getSealKeyID(t *testing.T, record *client.Record) string {
	signature, err := jose.ParseSignedCompact(record.Seal, []jose.SignatureAlgorithm{jose.EdDSA})
	require.NoError(t, err)
	return signature.Signatures[0].Header.KeyID
}

// sealUntilCanceled completes envelopes, and verifies each with the keys that the other site publishes at that moment.
func sealUntilCanceled(ctx, stop context.Context, home, other *client.Client) error {
	for stop.Err() == nil {
		receipt, err := home.CreateEnvelope(ctx, client.CreateRequest{Parties: []client.Party{{ID: "p1"}}, Documents: []client.File{client.NewFile("a.pdf", []byte("a"))}})
		if err != nil {
			return err
		}
		if _, err := home.ApplyAction(ctx, receipt.EnvelopeID, client.ActionRequest{Type: client.StepSign, PartyID: "p1"}); err != nil {
			return err
		}
		record, err := other.GetEnvelope(ctx, receipt.EnvelopeID)
		if err != nil {
			return err
		}
		keys, err := other.GetKeys(ctx)
		if err != nil {
			return err
		}
		if err := record.Verify(keys); err != nil {
			return err
		}
	}
	return nil
}

func TestSealKeyRotation(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	a, b := f.NewSiteClient("a"), f.NewSiteClient("b")
	records := []*client.Record{completeEnvelope(t, a)}
	firstKeyID := getSealKeyID(t, records[0])
	stop, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	var load errgroup.Group
	load.Go(func() error { return sealUntilCanceled(t.Context(), stop, a, b) })
	load.Go(func() error { return sealUntilCanceled(t.Context(), stop, b, a) })

	t.Log("No key becomes current while a node lacks it. A repeat completes the same rotation.")
	f.ApplyFaults("kill b3")
	_, err := f.trySerafin("keys", "rotate-seal-key", "--dir", f.Directory)
	require.ErrorContains(t, err, "[b3] have not confirmed")
	require.Equal(t, firstKeyID, getSealKeyID(t, completeEnvelope(t, b)))
	f.ApplyFaults("start b3")
	f.WaitUntilHealthy()
	f.sendRequest("b3", http.MethodGet, "/healthz", "", "")
	output := f.runSerafin("keys", "rotate-seal-key", "--dir", f.Directory)
	for _, api := range []*client.Client{a, b} {
		records = append(records, completeEnvelope(t, api))
		require.Contains(t, output, "Seal key "+getSealKeyID(t, records[len(records)-1])+" is current on 6 of 6 nodes")
	}

	t.Log("A node that returns with only its first configuration applies commands that name the new key.")
	f.wipeNode("a1")
	f.ApplyFaults("start a1")
	f.WaitUntilHealthy()
	stopLoad()
	require.NoError(t, load.Wait())
	f.ApplyFaults("kill a2")
	records = append(records, completeEnvelope(t, a))
	require.Contains(t, output, getSealKeyID(t, records[len(records)-1]))
	f.ApplyFaults("start a2")

	for _, node := range allNodes {
		body := f.sendRequest(node, http.MethodGet, "/v1/keys", "", "").body
		require.NotContains(t, body, `"d"`)
		keys := decodeJSON[*client.KeySet](t, body)
		require.Len(t, keys.Keys, 2)
		for _, record := range records {
			require.NoError(t, record.Verify(keys))
		}
	}
	reread, err := b.GetEnvelope(t.Context(), records[0].ID)
	require.NoError(t, err)
	require.Equal(t, records[0].Seal, reread.Seal)
	require.Len(t, decodeJSON[struct{ Nodes []json.RawMessage }](t, f.runSerafin("keys", "list", "--json", "--dir", f.Directory)).Nodes, len(allNodes))
}
