package checker

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

func TestSignatureChainReportsTwoSuccessorsOfOneVersion(t *testing.T) {
	original, shown, first, second := client.Hash{1}, client.Hash{2}, client.Hash{3}, client.Hash{4}
	newStep := func(replaced client.Hash, files ...client.Hash) history.Step {
		return history.Step{Replaces: replaced, FileHashes: files}
	}
	for name, test := range map[string]struct {
		steps         []history.Step
		expectedCount int
	}{
		"chain":                           {[]history.Step{newStep(original, first), newStep(first, second)}, 0},
		"precondition only":               {[]history.Step{newStep(original, original), newStep(original, first)}, 0},
		"restored version":                {[]history.Step{newStep(original, first), newStep(first, original), newStep(original, second)}, 0},
		"two successors":                  {[]history.Step{newStep(original, first), newStep(original, second)}, 1},
		"shown copy beside its successor": {[]history.Step{newStep(client.Hash{}, original, shown), newStep(shown, first, shown), newStep(shown, second)}, 1},
	} {
		var reports []string
		checkSignatureChain(&envelope{steps: test.steps}, func(format string, arguments ...any) { reports = append(reports, fmt.Sprintf(format, arguments...)) })
		require.Len(t, reports, test.expectedCount, name)
	}
}
