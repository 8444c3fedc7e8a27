package ids

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzParseIDs checks that each identifier has one spelling, apart from the letter case of a hash.
func FuzzParseIDs(f *testing.F) {
	for _, seed := range []string{"a1", "b65535", "a01", "a+1", "witness", "a" + strings.Repeat("0f", 16), strings.Repeat("0F", 32)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if node, err := ParseNodeID(text); err == nil {
			require.Equal(t, text, node.String())
			require.NotZero(t, node.GetNumber())
		}
		if id, err := ParseEnvelopeID(text); err == nil {
			require.Equal(t, text, id.String())
			require.Equal(t, id, NewEnvelopeKey(Tenant{}, id).GetID())
		}
		if hash, err := ParseHash(text); err == nil {
			require.Equal(t, strings.ToLower(text), hash.String())
		}
	})
}
