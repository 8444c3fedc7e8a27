package recovery

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/testcluster"
)

func TestFenceNamesTheNodesThatMayStillAcknowledge(t *testing.T) {
	f := startFixture(t, func(options *testcluster.Options) { options.NodesPerSite = 4 })
	// Half of a site is not isolated, and a1 cannot tell a kill from a cut.
	f.InjectFaults("kill a3", "kill a4")
	f.WaitUntil("the fence names a3 and a4", func() error {
		output, err := f.runCommand("site", "fence", "a", "--url", f.GetNode("a1").URL, "--retry-timeout", "0")
		require.Error(t, err, output)
		if !strings.Contains(output, "nodes [a3 a4] have not confirmed") {
			return errors.New(output)
		}
		return nil
	})
	f.InjectFaults("start a3")
	f.requireCommand("site", "fence", "a")
	f.WaitForState("b", client.StateAlone)
}
