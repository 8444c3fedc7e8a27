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
