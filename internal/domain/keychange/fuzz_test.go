package keychange

import (
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/pki"
)

// FuzzDecryptChange checks that no edit of an encrypted change decrypts to another change.
func FuzzDecryptChange(f *testing.F) {
	const signed = "header.payload.signature"
	node, roots := ids.NewNodeID(ids.SiteA, 1), x509.NewCertPool()
	authority, err := pki.NewAuthority()
	require.NoError(f, err)
	certificate, err := pki.IssueCertificate(authority, node.GetCertificateName())
	require.NoError(f, err)
	roots.AddCert(authority.Leaf)
	valid, err := EncryptChange(signed, &Summary{Node: node, Certificate: certificate.Leaf.Raw}, roots)
	require.NoError(f, err)
	f.Add(uint16(0), uint16(0), "")
	f.Add(uint16(0), uint16(len(valid)), "e30....")
	f.Add(uint16(len(valid)-30), uint16(2), "AA")
	f.Fuzz(func(t *testing.T, offset, removedLength uint16, inserted string) {
		start := min(int(offset), len(valid))
		encoded := valid[:start] + inserted + valid[min(start+int(removedLength), len(valid)):]
		decrypted, err := DecryptChange(certificate.PrivateKey, encoded)
		if encoded == valid {
			require.Equal(t, signed, decrypted)
		} else if err == nil {
			require.Contains(t, []string{signed, encoded}, decrypted)
		}
	})
}
