package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

func TestPartialGrantCoversACreateThatPrecedesAnEnvelopeWithASkippedStep(t *testing.T) {
	a := newMemoryMachine(ids.SiteA)
	a.commitCommand(newLifecycleCommand(0, 0))
	a.commitCommand(newLifecycleCommand(1, 0, 1))
	a.commitCommand(&Command{Transition: &Transition{MarkerKind: crosssite.MarkerKind_MARKER_KIND_DETACH}})
	a.commitCommand(&Command{Transition: &Transition{GrantDetachNumber: 1, PartialGrantPosition: new(uint64(0))}})
	require.True(t, a.header.Protocol.IsPrivate(a.getFirstEnvelope().getBirth()), "the partial grant does not cover the create")
	require.False(t, a.header.Protocol.IsPrivate(crosssite.Birth{Origin: ids.SiteA, Position: 2}), "the partial grant covers a skipped step")
}
