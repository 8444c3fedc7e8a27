package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/domain/keychange"
)

func TestKeyListReportsDifferentRevocationsOfEqualCount(t *testing.T) {
	first := &keychange.Summary{Node: ids.NewNodeID(ids.SiteA, 1), ChangeCount: 1, RevokedTokenIDs: []string{"first"}}
	second := &keychange.Summary{Node: ids.NewNodeID(ids.SiteB, 1), ChangeCount: 1, RevokedTokenIDs: []string{"second"}}
	var output strings.Builder
	require.NoError(t, printKeys(&output, &admin.KeyResult{Summaries: []*keychange.Summary{first, second}, Newest: first}, ""))
	require.Contains(t, output.String(), "Node b1 has other keys or revocations")
	require.NotContains(t, output.String(), "Node a1")
}
