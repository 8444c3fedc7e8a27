package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/records/crosssite"
)

func TestOnlyATakeoverThatIsNotIngestedAbandonsCreates(t *testing.T) {
	for name, test := range map[string]struct {
		isMirrorOpen, expectsAbandonment bool
		barredNumber                     uint64
	}{
		"closed mirror":               {false, true, 0},
		"ingested takeover":           {true, false, 1},
		"ingested doubtful takeover":  {true, false, 0},
		"second takeover, in a pause": {true, true, 2},
	} {
		controller := &failoverController{leadership: &leadership{
			machine: newMemoryMachine(ids.SiteA).machine, protocol: &crosssite.State{IsDetached: true, DetachNumber: 2, IsMirrorOpen: test.isMirrorOpen},
		}}
		grants := failover.GrantState{Takeover: [2]uint64{0, 1}, BarredBy: [2]uint64{0, test.barredNumber}, Trust: failover.TrustConfirmed}
		require.Equal(t, test.expectsAbandonment, controller.lacksTakeover(grants), name)
	}
}
