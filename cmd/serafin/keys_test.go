package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/keyadmin"
	"serafin.example/store/internal/server/keyring"
)

func TestKeyListReportsDifferentRevocationsOfEqualCount(t *testing.T) {
	first := &keyring.Summary{Node: ids.NewNodeID(ids.SiteA, 1), ChangeCount: 1, RevokedTokenIDs: []string{"first"}}
	second := &keyring.Summary{Node: ids.NewNodeID(ids.SiteB, 1), ChangeCount: 1, RevokedTokenIDs: []string{"second"}}
	var output strings.Builder
	require.NoError(t, printKeys(&output, &keyadmin.Result{Summaries: []*keyring.Summary{first, second}, Newest: first}, ""))
	require.Contains(t, output.String(), "Node b1 has other keys or revocations")
	require.NotContains(t, output.String(), "Node a1")
}
