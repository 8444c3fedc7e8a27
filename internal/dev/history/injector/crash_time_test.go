package injector

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/dev/history"
)

// newInjectorWithoutSupervisor returns an injector whose cluster file lists a running a1 and an ended b1.
func newInjectorWithoutSupervisor(t *testing.T) (*Injector, *clusterfile.File) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, `{"keys":[]}`) }))
	t.Cleanup(server.Close)
	cluster := &clusterfile.File{
		Tokens: map[string]string{"tenant": "token"},
		Nodes:  []clusterfile.Node{{Name: "a1", Site: "a", URL: server.URL, PID: 1}, {Name: "b1", Site: "b", URL: server.URL}},
	}
	cluster.Witness.PID = 1
	directory := t.TempDir()
	require.NoError(t, cluster.Write(filepath.Join(directory, clusterfile.Name)))
	recorder, err := history.NewRecorder(t.Context(), cluster, 0)
	require.NoError(t, err)
	return New(directory, recorder), cluster
}

func TestCrashIsDatedByTheStartOfThePoll(t *testing.T) {
	injector, _ := newInjectorWithoutSupervisor(t)
	recorder := injector.recorder
	pollTime := recorder.GetTime()
	crashed, err := injector.recordCrashes(pollTime)
	require.NoError(t, err)
	require.Equal(t, []string{"b1"}, crashed)
	downtime := history.Interval{Start: pollTime, End: history.Forever}
	require.Contains(t, recorder.ListFaults(), history.Fault{Kind: history.Crash, Target: "b1", Interval: downtime})
}
