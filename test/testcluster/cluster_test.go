package testcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMain(m *testing.M) { Main(m) }

func TestClusterRecoversFromFault(t *testing.T) {
	c := Start(t, Options{})
	c.ApplyFaults("kill a1")
	require.Zero(t, c.GetNode("a1").PID)
	c.ApplyFaults("start a1")
	c.WaitUntilHealthy()
}
