package crosssite

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestReportCoversEachTakeoverThatThePeerMayLack(t *testing.T) {
	for name, test := range map[string]struct {
		state                *State
		areTakeoversIngested bool
		expectedBarredNumber uint64
	}{
		"confirmed takeover":    {&State{Closed: 4, TakeoverPosition: 7, ConfirmedPosition: 7}, true, 4},
		"skipping mirror":       {&State{Closed: 4, TakeoverPosition: 7, ConfirmedPosition: 7, IsSkipping: true}, false, 5},
		"open mirror":           {&State{Closed: 4, TakeoverPosition: 7, IsMirrorOpen: true}, false, 5},
		"mirror closed since":   {&State{Closed: 4, TakeoverPosition: 7}, false, 4},
		"uncompared cold start": {&State{Closed: 4, Recovery: &Recovery{CompleteMirrorPosition: 1}}, false, 0},
		"doubtful takeover":     {&State{Closed: 4, TakeoverPosition: 7, IsSkipping: true, TakeoverDoubt: TakeoverDoubt_TAKEOVER_DOUBT_COLD_START}, false, 0},
	} {
		assert.Equal(t, test.areTakeoversIngested, test.state.AreTakeoversIngested(), name)
		assert.Equal(t, test.expectedBarredNumber, test.state.GetBarredNumber(), name)
	}
}
