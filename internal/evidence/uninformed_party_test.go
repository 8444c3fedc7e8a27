package evidence

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
)

func TestPartyWithoutCountersDoesNotReplaceASilentOne(t *testing.T) {
	silent, empty := testimony{}, testimony{answer: &Answer{}}
	oldPeer, oldWitness := testimony{answer: &Answer{}, isOldRelease: true}, testimony{isOldRelease: true}
	for name, test := range map[string]struct {
		isKnownToPeer, isKnownToWitness bool
		peer, witness                   testimony
		expected                        Verdict
	}{
		"old peer, silent witness":           {false, true, oldPeer, silent, Unknown},
		"copy from before the upgrade":       {false, false, oldPeer, silent, Unknown},
		"upgraded peer, silent witness":      {false, true, empty, silent, Unknown},
		"upgraded witness, silent peer":      {true, false, silent, empty, Unknown},
		"old peer, old witness":              {false, false, oldPeer, oldWitness, Compared},
		"old peer, witness has no objection": {false, true, oldPeer, empty, Compared},
		"disk that is known to nobody":       {false, false, empty, silent, Compared},
	} {
		t.Run(name, func(t *testing.T) {
			history := startRun(&History{StoreId: realStoreID, Run: 1, IsKnownToPeer: test.isKnownToPeer, IsKnownToWitness: test.isKnownToWitness}, realStoreID, 5, 2)
			testimonies := map[ids.NodeID]testimony{ids.Witness: test.witness}
			for _, node := range peerNodes {
				testimonies[node] = test.peer
			}
			verdict, _ := decideVerdict(history, ids.SiteA, maps.All(testimonies))
			require.Equal(t, test.expected.String(), verdict.String())
		})
	}
}
