package auth

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

// FuzzVerifyToken checks that no change to a tenant's token yields another identity.
func FuzzVerifyToken(f *testing.F) {
	key, verifier := newKeyAndVerifier(f)
	valid := issueForOneHour(f, key, Claims{TenantName: "demo"})
	f.Add(uint16(0), uint16(0), "")
	f.Add(uint16(0), uint16(len(valid)), `eyJhbGciOiJub25lIn0.e30.`)
	f.Add(uint16(20), uint16(1), "\n")
	f.Fuzz(func(t *testing.T, offset, removedLength uint16, inserted string) {
		start := min(int(offset), len(valid))
		token := valid[:start] + inserted + valid[min(start+int(removedLength), len(valid)):]
		_, inspectErr := InspectToken(token)
		if identity, err := verifier.VerifyToken(token); err == nil {
			require.NoError(t, inspectErr)
			require.Equal(t, ids.NewTenant("demo"), identity.Tenant)
			require.False(t, identity.IsOperator)
		}
	})
}
