package rollback

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestPartyWithoutCountersDoesNotReplaceASilentOne(t *testing.T) {
	silent, empty := observerReport{}, observerReport{answer: &Answer{}}
	for name, test := range map[string]struct {
		isKnownToPeer, isKnownToWitness bool
		peer, witness                   observerReport
		expected                        Verdict
	}{
		"upgraded peer, silent witness": {false, true, empty, silent, Unknown},
		"upgraded witness, silent peer": {true, false, silent, empty, Unknown},
		"witness has no objection":      {false, true, empty, empty, Compared},
		"disk that is known to nobody":  {false, false, empty, silent, Compared},
	} {
		t.Run(name, func(t *testing.T) {
			history := startRun(&History{StoreId: realStoreID, Run: 1, IsKnownToPeer: test.isKnownToPeer, IsKnownToWitness: test.isKnownToWitness}, realStoreID, 5, 2)
			observerReports := map[ids.NodeID]observerReport{ids.Witness: test.witness}
			for _, node := range peerNodes {
				observerReports[node] = test.peer
			}
			verdict, _ := decideVerdict(history, ids.SiteA, maps.All(observerReports))
			require.Equal(t, test.expected.String(), verdict.String())
		})
	}
}
