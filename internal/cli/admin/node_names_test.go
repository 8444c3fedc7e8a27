package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/provision"
	"serafin.example/store/internal/cluster/membership/nodeapi"
	"serafin.example/store/test/knownbug"
)

// The site and the operator directory are both restored to their state before the first invitation.
func TestRestoredSiteAndOperatorDirectoryReissueNoInvitedName(t *testing.T) {
	knownbug.ExpectFailure(t, "EE8", "two machines have one name")
	site, issuedAddresses := &nodeapi.SiteNodes{}, map[ids.NodeID]string{ids.NewNodeID(ids.SiteA, 3): "host3:8080"}
	first, err := chooseNodeID(site, provision.Machine{Site: ids.SiteA, Host: "host4"}, issuedAddresses)
	require.NoError(t, err)
	second, err := chooseNodeID(site, provision.Machine{Site: ids.SiteA, Host: "host5"}, issuedAddresses)
	require.NoError(t, err)
	require.NotEqual(t, first, second, "two machines have one name")
}
