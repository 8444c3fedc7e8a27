package sitemap

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLateBehindVerdictDuringUpgradeRestartsAndQuarantinesOneNode(t *testing.T) {
	site := startHealthySite(t, 3)
	site.isVerificationInactive.Store(true)
	recovery, oldStoreID, intactStoreID := site.getRecovery(2), site.getStoreID(2), site.getStoreID(1)
	site.crashNodes(2)
	recovery.isDiskUncompared.Store(true)
	site.startNodes(2)
	site.waitUntilHealthy()
	recovery.isDiskBehind.Store(true)
	site.waitUntil(func() error {
		if !recovery.needsRestart.Load() {
			return errors.New("node 2 has requested no restart")
		}
		return nil
	})

	site.crashNodes(2)
	recovery.isComparisonPending.Store(true)
	site.startNodes(2)
	site.waitUntil(func() error {
		if reason := site.nodes[2].manager.GetAdmissionWait(); !strings.Contains(reason, "is pending") {
			return fmt.Errorf("the admission wait of node 2 is %q", reason)
		}
		return nil
	})
	recovery.isComparisonPending.Store(false)
	site.waitUntilHealthy()
	require.NotEqual(t, oldStoreID, site.getStoreID(2))
	require.Positive(t, recovery.quarantinedCount.Load())
	require.Equal(t, intactStoreID, site.getStoreID(1))
	site.requireValues()
}

func TestDiskAdmittedDuringUpgradeIsNotCheckedBeforeAllFollowersReply(t *testing.T) {
	for name, test := range map[string]struct{ hasVersionRisen, isBehind bool }{
		"objection at version 1":      {false, true},
		"objection after the rise":    {true, true},
		"no objection at version 1":   {false, false},
		"no objection after the rise": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			site := startHealthySite(t, 3)
			site.isVerificationInactive.Store(true)
			recovery := site.getRecovery(2)
			site.crashNodes(2)
			recovery.isDiskChecked.Store(false)
			recovery.isFollowerSilent.Store(true)
			site.startNodes(2)
			site.waitUntilHealthy()
			site.isVerificationInactive.Store(!test.hasVersionRisen)
			// The second query follows a whole step of the verifier.
			expectedQueryCount := recovery.replyQueryCount.Load() + 2
			site.waitUntil(func() error {
				if !recovery.isDiskChecked.Load() && recovery.replyQueryCount.Load() < expectedQueryCount {
					return errors.New("the verifier of node 2 has completed no step")
				}
				return nil
			})
			require.False(t, recovery.isDiskChecked.Load())

			recovery.isDiskBehind.Store(test.isBehind)
			recovery.isFollowerSilent.Store(false)
			site.waitUntil(func() error {
				if !recovery.isDiskChecked.Load() && !recovery.needsRestart.Load() {
					return errors.New("node 2 has neither marked its disk as checked nor requested a restart")
				}
				return nil
			})
			require.Equal(t, test.isBehind, recovery.needsRestart.Load())
			require.Equal(t, !test.isBehind, recovery.isDiskChecked.Load())
		})
	}
}

func TestEmptyDiskIsNotRestartedAsBehindDuringUpgrade(t *testing.T) {
	site := startHealthySite(t, 3)
	site.isVerificationInactive.Store(true)
	recovery := site.getRecovery(2)
	site.wipeNodes(2)
	recovery.isDiskUnwritten.Store(true)
	site.startNodes(2)
	site.waitUntilHealthy()
	require.False(t, recovery.needsRestart.Load())
}
