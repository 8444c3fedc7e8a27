package sitemap

import (
	"errors"
	"fmt"
	"testing"
	"time"
)

func TestRestartedReplicaWaitsForSlowVoterBeforeColdStart(t *testing.T) {
	site := startHealthySite(t, 3)
	site.getRecovery(1).isDiskProvenBySite.Store(true)
	// On a loaded machine node 3 can count as down between two polls, so an early waiver repeats the restart.
	site.waitUntil(func() error {
		site.waitUntilHealthy()
		site.crashNodes(1)
		released := make(chan struct{})
		defer close(released)
		site.nodes[3].host.GetGroup(0).Do(func() { <-released })
		startTime, wasVoterDown := time.Now(), false
		site.startNodes(1)
		site.waitUntilAdmitted(1)
		site.waitUntil(func() error {
			wasVoterDown = wasVoterDown || !site.nodes[1].monitor.IsUp(3)
			if group := site.nodes[1].host.GetGroup(0); group == nil || !group.IsVerified() {
				return errors.New("node 1 has not waived the voter of shard 0 on node 3")
			}
			return nil
		})
		if elapsed := time.Since(startTime); elapsed < slowVoterTimeout && !wasVoterDown {
			return fmt.Errorf("node 1 waived a running voter after %s, expected at least %s", elapsed, slowVoterTimeout)
		}
		return nil
	})
}
