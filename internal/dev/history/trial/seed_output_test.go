package trial

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/dev/history"
)

func TestSeedOutputForwardsOnlyProgressLines(t *testing.T) {
	const progressLine = "INFO " + history.ProgressPrefix + "the audit\n"
	const text = "seed: 7\n" + progressLine + "operations: 1"
	var progress strings.Builder
	output := &SeedOutput{Seed: 7, Progress: &progress}

	_, err := io.Copy(output, iotest.OneByteReader(strings.NewReader(text)))

	require.NoError(t, err)
	require.Equal(t, "seed 7: "+progressLine, progress.String())
	require.Equal(t, text, output.String())
}
