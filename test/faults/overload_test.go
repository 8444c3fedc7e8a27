package faults

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"serafin.example/store/client"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
)

// The history's checks forbid a 429 for the signing tenant, and any single_site answer.
func TestGreedyTenantOnAFullLink(t *testing.T) {
	const bandwidthMbit = 50
	s := startScenario(t, scenario.WithBandwidthMbit(bandwidthMbit))
	stop := s.RunInBackground(func(ctx context.Context) { s.Injector.OverloadLink(ctx, "other", "a", bandwidthMbit) })
	s.WaitUntil("the greedy tenant is refused", func() error {
		s.SendOnce("a", s.NewCreate(history.NewFile(scenario.SmallFileSize)))
		if count := len(s.ListOperations(0, func(o *history.Operation) bool { return o.Status == http.StatusTooManyRequests })); count < 30 {
			return fmt.Errorf("%d requests were refused", count)
		}
		return nil
	})
	stop()
	s.FinishScenario()
}

func TestIdleConnectionsLeaveDescriptors(t *testing.T) {
	const descriptorLimit = 512
	s := scenario.Start(t)
	node := s.GetNode("a1")
	require.NoError(t, unix.Prlimit(node.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}, nil))
	process, err := config.LoadProcess(filepath.Join(s.Directory, "config", node.Name))
	require.NoError(t, err)
	apiURL, err := url.Parse(node.URL)
	require.NoError(t, err)
	for _, address := range []string{apiURL.Host, process.PeerListenAddress} {
		for range descriptorLimit {
			idle, err := net.Dial("tcp", address)
			require.NoError(t, err)
			t.Cleanup(func() { idle.Close() })
		}
	}
	// A large file needs new descriptors.
	require.Equal(t, client.TwoSite, s.WaitForSuccess(node.Name, s.NewCreate(history.NewFile(scenario.LargeFileSize))).Durability)
	log, err := os.ReadFile(filepath.Join(s.Directory, "logs", node.Name+".log"))
	require.NoError(t, err)
	require.NotContains(t, string(log), unix.EMFILE.Error())
}
