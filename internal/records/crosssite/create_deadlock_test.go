package crosssite

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestConflictingCreatesAreDecidedAfterATakeoverBySiteB(t *testing.T) {
	siteA, siteB := &State{Site: uint32(ids.SiteA)}, &State{Site: uint32(ids.SiteB)}
	conflictPosition := siteA.AppendEntry()
	siteA.EnableWithdrawal()
	siteB.AppendEntry()
	siteB.EnableWithdrawal()
	require.Equal(t, CreateUndecided, siteA.JudgeCreate(siteB.NewConfirmation(), conflictPosition))

	detachMarker := siteB.AppendMarker(MarkerKind_MARKER_KIND_DETACH)
	siteB.AbandonCreates()
	siteB.CommitGrant(siteB.DetachNumber, true)
	takeoverMarker := siteB.AppendMarker(MarkerKind_MARKER_KIND_TAKEOVER)
	require.Equal(t, CreateUndecided, siteB.JudgeCreate(siteA.NewConfirmation(), 0))
	require.Equal(t, CreateKept, siteA.JudgeCreate(siteB.NewConfirmation(), conflictPosition), "each mirror waits for the other")

	for _, marker := range []*Marker{nil, detachMarker, takeoverMarker} {
		siteA.IngestEntry(marker)
	}
	require.Equal(t, CreateVoided, siteB.JudgeCreate(siteA.NewConfirmation(), 0))
}
