package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPeerIsPreferredOnlyIfItServesMore(t *testing.T) {
	const large = maxShortBacklogSize + 1
	for name, test := range map[string]struct {
		sample                        backlogSample
		isPreferred, isPreferredLater bool
	}{
		"nothing owed":            {backlogSample{isPeerServing: true}, false, false},
		"a small backlog":         {backlogSample{ownBytes: 1, isPeerServing: true}, false, true},
		"a large backlog":         {backlogSample{ownBytes: large, peerBytes: 1, isPeerServing: true}, true, true},
		"the peer owes more":      {backlogSample{ownBytes: 1, peerBytes: large, isPeerServing: true}, false, false},
		"both owe much":           {backlogSample{ownBytes: 2 * large, peerBytes: large, isPeerServing: true}, false, false},
		"the peer does not serve": {backlogSample{ownBytes: large}, false, false},
		"a file is lost":          {backlogSample{ownBytes: large, isPeerServing: true, hasLostFiles: true}, true, false},
	} {
		var guard backlogGuard
		for index, expected := range []bool{test.isPreferred, test.isPreferredLater} {
			guard.addSample(test.sample, time.Unix(1, 0).Add(time.Duration(index)*maxShortBacklogDuration))
			_, isPreferred := guard.getState()
			require.Equal(t, expected, isPreferred, "%s, sample %d", name, index)
		}
	}
}
