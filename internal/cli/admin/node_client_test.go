package admin

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/cluster/membership/nodeapi"
)

func TestLaterFailureDoesNotHideUnknownOutcome(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprintf(writer, `{"retryable":true,"reason":%q}`, request.URL.Path[1:])
	}))
	defer node.Close()
	client, err := NewNodeClient(&clusterfile.File{})
	require.NoError(t, err)
	var reportedErr error
	for _, path := range []string{"/timeout", "/outcome_unknown", "/no_quorum"} {
		_, err := clusterclient.CallNode[nodeapi.SiteNodes](t.Context(), client.admin, node.URL, path, struct{}{})
		reportedErr = chooseReportedError(reportedErr, err)
	}
	require.ErrorIs(t, reportedErr, clusterclient.ErrOutcomeUnknown)
}
