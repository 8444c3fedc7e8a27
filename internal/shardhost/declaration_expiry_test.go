package shardhost

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeclarationBeforeAdmissionLastsOnlyWhileThePeerIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, isPeerSiteGone := range []bool{true, false} {
			var declaration PeerDeclaration
			declaration.isDeclared.Store(true)
			declaration.scheduleExpiry(func() bool { return isPeerSiteGone })
			time.Sleep(2 * firstVerdictTimeout)
			require.Equal(t, isPeerSiteGone, declaration.isDeclared.Load())
		}
	})
}

func TestDeclarationAfterAdmissionDoesNotExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var declaration PeerDeclaration
		declaration.scheduleExpiry(func() bool { return false })
		declaration.isDeclared.Store(true)
		time.Sleep(2 * firstVerdictTimeout)
		require.True(t, declaration.isDeclared.Load())
	})
}
