package injector

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/dev/history"
)

func TestCommandThatFailsWhileItsNodeIsBeingRemovedIsNoError(t *testing.T) {
	injector, cluster := newInjectorWithoutSupervisor(t)
	require.Error(t, injector.ApplyCommands(t.Context(), "snapshot b1"))

	injector.startFault(history.Decommission, "b1")
	remaining, written := *cluster, make(chan error, 1)
	remaining.Nodes = cluster.Nodes[:1]
	time.AfterFunc(procedureRetryDelay, func() { written <- remaining.Write(filepath.Join(injector.directory, clusterfile.Name)) })
	err := injector.ApplyCommands(t.Context(), "snapshot b1")
	require.NoError(t, <-written)
	require.NoError(t, err)
}
