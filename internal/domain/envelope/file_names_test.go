package envelope

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
)

func TestAbbreviatedFileNamesGiveTheSameVerdicts(t *testing.T) {
	name := strings.Repeat("n", 1000)
	newRequest := func(name string, content byte, replaces []byte) *Request {
		return &Request{Type: StepType_STEP_TYPE_SIGN, Files: []*File{{Name: name, Sha256: bytes.Repeat([]byte{content}, 32), Replaces: replaces}}}
	}
	original := newRequest(name, 1, nil)
	require.Less(t, original.StripText().SizeVT(), 200)
	// A later file replaces the original only if it has the whole name.
	for laterName, isReplaced := range map[string]bool{name: true, name + "x": false} {
		for _, first := range []*Request{original, original.StripText()} {
			steps := func(yield func(uint32, *Request) bool) {
				_ = yield(1, first) && yield(2, newRequest(laterName, 2, nil))
			}
			rejection := new(State).CheckReplacedFiles(newRequest(name, 3, original.Files[0].Sha256), NewLimits(clusterversion.Current), steps)
			require.Equal(t, isReplaced, rejection != nil)
		}
	}
	require.Equal(t, name, original.Files[0].Name)
}
