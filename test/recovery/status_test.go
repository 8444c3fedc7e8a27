package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatusNamesUnadmittedNodesAndTheirRecovery(t *testing.T) {
	f := startFixture(t)
	f.signWhileAlone()
	f.InjectFaults("kill a", "wipe a2", "wipe a3", "start a", "start b")
	f.waitForStatusText("not admitted to site a: a2, a3")
	f.waitForStatusText("serafin site recover a")
	f.InjectFaults("wipe a", "start a")
	f.waitForStatusText("have no usable disk")
	require.NotContains(t, f.requireCommand("status"), "declare-destroyed")
}
