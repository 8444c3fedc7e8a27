package trial

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLocalTrialInATestRequiresAnExecutable(t *testing.T) {
	_, err := RunLocal(t.Context(), t.TempDir(), Options{})
	require.ErrorContains(t, err, "Options.Executable")
}
