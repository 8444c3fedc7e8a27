package coordinator

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
)

func TestDeclarationReportsOnlyWhatEveryShardHasDone(t *testing.T) {
	lostSteps := []storeapi.LostStep{{EnvelopeID: "e", Version: 2}}
	partlyRefused := declaration{Shards: []ids.Shard{0}, Refused: []ids.Shard{1}, LostSteps: lostSteps}
	for name, test := range map[string]struct {
		isPeerSilent    bool
		rounds          []declaration
		expectedCode    problem.Code
		expectedPending []ids.Shard
	}{
		"no leader has a verdict":    {true, []declaration{{Refused: []ids.Shard{0, 1}}}, problem.Unavailable, nil},
		"one leader has no verdict":  {true, []declaration{partlyRefused}, problem.Unavailable, nil},
		"verdict in the next round":  {true, []declaration{partlyRefused, {Shards: []ids.Shard{0, 1}, LostSteps: lostSteps}}, "", nil},
		"one shard has no leader":    {true, []declaration{{Shards: []ids.Shard{0}, LostSteps: lostSteps}}, "", []ids.Shard{1}},
		"repeat after the seeding":   {false, []declaration{{Refused: []ids.Shard{0, 1}, LostSteps: lostSteps}}, "", nil},
		"peer site runs":             {false, []declaration{{Refused: []ids.Shard{0, 1}}}, problem.InvalidTransition, nil},
		"new nodes have seeded half": {false, []declaration{partlyRefused}, "", nil},
	} {
		t.Run(name, func(t *testing.T) {
			tally := declarationTally{shardCount: 2, peerSite: ids.SiteB, isPeerSilent: test.isPeerSilent}
			for _, round := range test.rounds {
				reply, err := json.Marshal(round)
				require.NoError(t, err)
				require.NoError(t, tally.addRound([][]byte{reply}))
			}
			report, err := tally.getReport()
			if test.expectedCode != "" {
				require.True(t, problem.HasCode(err, test.expectedCode), "error %v", err)
				return
			}
			require.NoError(t, err)
			require.Equal(t, storeapi.DeclarationReport{LostSteps: lostSteps, PendingShards: test.expectedPending}, report)
		})
	}
}
