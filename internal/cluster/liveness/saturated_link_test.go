package liveness

import (
	"testing"

	"serafin.example/store/test/knownbug"
)

// At this rate TCP's backoff silences all connections of a node at once, for seconds.
func TestLinkThatDropsMostPacketsGivesNoVerdict(t *testing.T) {
	knownbug.ExpectFailure(t, "EE5", "condition failed at site a")
	requireNoVerdictOnOverloadedLink(t, 0.6)
}
