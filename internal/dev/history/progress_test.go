package history

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/cli/clusterfile"
)

const uncoveredFinding = "files_uncovered: Site b may lack files."

// newStalledRecorder returns a recorder of a cluster whose site b stays in state catching_up.
func newStalledRecorder(t *testing.T) *Recorder {
	cluster := &clusterfile.File{Tokens: map[string]string{"demo": "tenant-token"}, OperatorToken: "operator-token"}
	for site, state := range map[string]string{"a": "in_sync", "b": "catching_up"} {
		bodies := map[string]string{
			"/v1/keys":         `{"keys":[]}`,
			"/v1/status":       fmt.Sprintf(`{"site":%q,"state":%q}`, site, state),
			operatorStatusPath: `{"findings":[{"code":"files_uncovered","summary":"Site b may lack files."}]}`,
		}
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			fmt.Fprint(writer, bodies[request.URL.Path])
		}))
		t.Cleanup(server.Close)
		cluster.Nodes = append(cluster.Nodes, clusterfile.Node{Name: site + "1", Site: site, URL: server.URL})
	}
	recorder, err := NewRecorder(t.Context(), cluster, time.Second)
	require.NoError(t, err)
	t.Cleanup(recorder.Close)
	return recorder
}

func TestProgressNamesFailedRequestFaultSiteAndFinding(t *testing.T) {
	recorder := newStalledRecorder(t)
	recorder.addOperation(&Operation{Kind: Read, Interval: Interval{End: time.Second}, Status: http.StatusServiceUnavailable})
	recorder.addOperation(&Operation{Kind: Read, Interval: Interval{End: time.Hour}, Status: http.StatusServiceUnavailable, Detail: "no_quorum"})
	recorder.addOperation(&Operation{Kind: Read, Interval: Interval{End: time.Hour}, Status: http.StatusOK})
	recorder.AddFault(Fault{Kind: Pause, Target: "a1", Interval: Interval{End: time.Second}})
	recorder.AddFault(Fault{Kind: Decommission, Target: "a9", Interval: Interval{End: Forever}})

	lines := recorder.describeProgress(t.Context(), time.Minute)

	require.Len(t, lines, 4)
	require.Regexp(t, "^1 of the latest 2 requests failed: .*no_quorum", lines[0])
	require.Regexp(t, "^fault in force: .* a9$", lines[1])
	require.Regexp(t, "^the status of site b .*catching_up", lines[2])
	require.Equal(t, uncoveredFinding, lines[3])
}

func TestRecoveryErrorIncludesFindings(t *testing.T) {
	recorder := newStalledRecorder(t)

	require.False(t, recorder.WaitForRecovery(t.Context(), 100*time.Millisecond))

	require.Len(t, recorder.GetHistory().RecoveryErrors, 1)
	require.Contains(t, recorder.GetHistory().RecoveryErrors[0], uncoveredFinding)
}
