package keychange

import (
	"crypto"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"

	"github.com/go-jose/go-jose/v4"
)

// EncryptChange returns signed as a compact JWE that only the node of summary can read, because TLS may end at a proxy
// before the node. roots holds the certificate authority.
func EncryptChange(signed string, summary *Summary, roots *x509.CertPool) (string, error) {
	certificate, err := x509.ParseCertificate(summary.Certificate)
	if err == nil {
		_, err = certificate.Verify(x509.VerifyOptions{Roots: roots, DNSName: summary.Node.GetCertificateName()})
	}
	if err != nil {
		return "", fmt.Errorf("certificate of node %s: %w", summary.Node, err)
	}
	encrypter, err := jose.NewEncrypter(jose.A256GCM, jose.Recipient{Algorithm: jose.ECDH_ES, Key: certificate.PublicKey}, nil)
	if err != nil {
		return "", err
	}
	encrypted, err := encrypter.Encrypt([]byte(signed))
	if err != nil {
		return "", err
	}
	return encrypted.CompactSerialize()
}

// DecryptChange returns a change that is not a compact JWE as it is.
func DecryptChange(nodeKey crypto.PrivateKey, encoded string) (string, error) {
	const separatorCount = 4
	if strings.Count(encoded, ".") != separatorCount {
		return encoded, nil
	}
	encrypted, err := jose.ParseEncryptedCompact(encoded, []jose.KeyAlgorithm{jose.ECDH_ES}, []jose.ContentEncryption{jose.A256GCM})
	if err != nil {
		return "", errors.New("change is not a compact JWE with alg ECDH-ES and enc A256GCM")
	}
	signed, err := encrypted.Decrypt(nodeKey)
	if err != nil {
		return "", errors.New("change is not encrypted for the certificate of this node")
	}
	return string(signed), nil
}
