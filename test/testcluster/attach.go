package testcluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cli/clusterfile"
)

// Attach is Start for a virtual cluster, which the caller has started. directory holds its logs/.
func Attach(t testing.TB, directory string, file *clusterfile.File, applyFault func(arguments ...string) error) *Cluster {
	t.Helper()
	c := &Cluster{Directory: directory, File: file, t: t, applyFault: applyFault}
	t.Cleanup(c.reportLogs)
	c.readFile = func() (*clusterfile.File, error) { return file, nil }
	c.operator = c.NewClient().WithToken(file.OperatorToken)
	c.waitUntilNodesReady()
	c.WaitUntilHealthy()
	c.WaitUntilWitnessGrants()
	return c
}

func (c *Cluster) waitUntilNodesReady() {
	c.t.Helper()
	admin, err := clusterclient.NewAdminClient(c.File, c.File.OperatorToken)
	require.NoError(c.t, err)
	for _, node := range c.File.Nodes {
		c.WaitUntil(node.Name+" is ready", func() error {
			_, err := clusterclient.CallNode[struct{}](c.t.Context(), admin, node.URL, "/readyz", nil)
			return err
		})
	}
}
