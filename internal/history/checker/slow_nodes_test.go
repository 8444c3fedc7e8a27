package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/history"
)

var slowNodeFault = history.Fault{Kind: history.Slow, Target: "a3"}

func TestSlowNodeExcusesOnlyItsOwnSilence(t *testing.T) {
	for node, isViolation := range map[string]bool{"a3": false, "a1": true} {
		require.Equal(t, isViolation, hasViolation(t, "no_hang", func(b *builder, _ *operation) {
			b.runDuringFault(slowNodeFault, func() {
				read := b.readEnvelope("a")
				read.Node, read.Silence = node, 2*hangLimit
			})
		}), node)
	}
}

func TestSlowNodeExcusesOneMissingNode(t *testing.T) {
	for missingCount, isViolation := range map[int]bool{1: false, 2: true} {
		require.Equal(t, isViolation, hasViolation(t, "status_follows_faults", func(b *builder, _ *operation) {
			b.runDuringFault(slowNodeFault, func() { b.readStatus("a", client.StateInSync).NodesUp -= missingCount })
		}), missingCount)
	}
}
