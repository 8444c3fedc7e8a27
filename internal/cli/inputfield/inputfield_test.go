package inputfield

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParseAddressKeepsTheName(t *testing.T) {
	for input, expected := range map[string]string{
		`Wei Lin "Wendy"`:      `Wei Lin "Wendy"`,
		`"Wendy" Lin "W"`:      `"Wendy" Lin "W"`,
		`"Lin, Wei \"Wendy\""`: `Lin, Wei "Wendy"`,
		"\ufa19田\u3000太郎":      "\ufa19田\u3000太郎",
		"Jose\u0301 \t\n Ruiz": "Jos\u00e9 Ruiz",
	} {
		name, _, err := ParseAddress(input + " <w@example.com>")
		require.NoError(t, err)
		require.Equal(t, expected, name)
	}
}

// FuzzParseFields checks that an accepted value is a fixed point, and that JSON can carry an accepted time.
func FuzzParseFields(f *testing.F) {
	for _, seed := range []string{`"Ada L" <mailto:ada@example.com>`, "２.0", "Signer", "2030-01-31 17:00+01:00", "9999-12-31T23:00:00-02:00"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, email, err := ParseAddress(text); err == nil {
			_, reparsed, err := ParseAddress(email)
			require.NoError(t, err)
			require.Equal(t, email, reparsed)
		}
		if order, err := ParseOrder(text); err == nil {
			require.Positive(t, order)
		}
		if instant, err := ParseTime(text); err == nil {
			_, err := instant.MarshalJSON()
			require.NoError(t, err)
			reparsed, err := ParseTime(instant.Format(time.RFC3339Nano))
			require.NoError(t, err)
			require.Equal(t, instant, reparsed)
		}
	})
}
