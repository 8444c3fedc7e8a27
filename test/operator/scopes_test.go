package operator_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/testcluster"
)

func TestPreviousReleaseRejectsNarrowerTokens(t *testing.T) {
	t.Parallel()
	previous, current := testcluster.GetReleaseExecutable(t, "04f48ff"), testcluster.GetExecutable(t)
	testcluster.ReserveSlots(t, 1)
	c := newHostCluster(t, previous, 1, 2, 3)
	c.startProcess(previous, "witness", "witness")
	for _, node := range c.file.Nodes {
		c.startProcess(previous, "node", node.Name)
	}
	// The empty scope stands for a token of the previous release. An authorized purge of a malformed id gets 404.
	requirePurgeCodes := func(codesByScope map[string]client.Code) {
		for scope, expected := range codesByScope {
			token := c.file.Tokens[testcluster.Tenant]
			if scope != "" {
				token = strings.TrimSpace(command{}.runProgram(t, current, "token", "--dir", c.operatorDirectory, "--tenant", testcluster.Tenant, "--scope", scope))
			}
			api, err := client.New(client.Options{Sites: []client.Site{{Name: "a", URLs: c.file.GetURLs("a")[:1]}}, Token: token, RetryTimeout: testcluster.Timeout})
			require.NoError(t, err)
			err = api.PurgeEnvelope(t.Context(), "unknown")
			require.True(t, client.HasCode(err, expected), "scope %q: %v", scope, err)
		}
	}
	requirePurgeCodes(map[string]client.Code{
		"": client.CodeNotFound, "read,write": client.CodeUnauthenticated, "purge": client.CodeUnauthenticated, "read,write,purge,hold": client.CodeNotFound,
	})
	c.stopProcess("a1", syscall.SIGTERM)
	c.startProcess(current, "node", "a1")
	requirePurgeCodes(map[string]client.Code{"": client.CodeNotFound, "read,write": client.CodeForbidden, "purge": client.CodeNotFound})
}
