package admin

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/membership/nodeapi"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/server/diagnostics"
)

func TestDeadNodeIsNotDecommissionedBesideRelease02(t *testing.T) {
	liveNode, deadNode := ids.NewNodeID(ids.SiteA, 1), ids.NewNodeID(ids.SiteA, 4)
	for name, test := range map[string]struct {
		report    diagnostics.VersionReport
		isRefused bool
	}{
		"release 0.2 runs":          {diagnostics.VersionReport{ClusterVersion: clusterversion.FinalRules}, true},
		"only the dead node is old": {diagnostics.VersionReport{ClusterVersion: clusterversion.FinalRules, UpgradeBlocker: deadNode}, false},
		"the upgrade is complete":   {diagnostics.VersionReport{ClusterVersion: clusterversion.Current}, false},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				var body any = nodeapi.SiteNodes{Site: "a", Nodes: []nodeapi.NodeStatus{
					{Member: sitemap.Member{Node: config.Node{ID: liveNode}, State: sitemap.StateActive}, IsUp: true},
					{Member: sitemap.Member{Node: config.Node{ID: deadNode}, State: sitemap.StateActive}},
				}}
				if request.Method == http.MethodPost {
					body = nodeapi.SiteNodes{Site: "a", Removed: []ids.NodeID{deadNode}}
				} else if request.URL.Path == diagnostics.StatusPath {
					body = test.report
				}
				_ = json.NewEncoder(writer).Encode(body)
			}))
			defer server.Close()
			nodeClient, err := NewNodeClient(&clusterfile.File{OperatorToken: "token", Nodes: []clusterfile.Node{{Name: "a1", Site: "a", URL: server.URL}}})
			require.NoError(t, err)
			err = nodeClient.DecommissionNode(t.Context(), deadNode, false, func(DecommissionProgress) {})
			if test.isRefused {
				require.ErrorContains(t, err, "node a1 runs release 0.2")
			} else {
				require.NoError(t, err)
			}
		})
	}
}
