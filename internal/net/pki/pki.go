// Package pki issues the certificates of a cluster.
package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"time"
)

const (
	validity = 10 * 365 * 24 * time.Hour
	// backdating keeps a new certificate valid on a machine whose clock is behind.
	backdating = 30 * 24 * time.Hour
)

// NewAuthority returns a self-signed certificate authority.
func NewAuthority() (tls.Certificate, error) { return createCertificate(newAuthorityTemplate(), nil) }

// RenewAuthority returns a new certificate for the key of authority. Each of the two verifies what the other has issued.
func RenewAuthority(authority tls.Certificate) (tls.Certificate, error) {
	template := newAuthorityTemplate()
	template.RawSubject, template.SubjectKeyId = authority.Leaf.RawSubject, authority.Leaf.SubjectKeyId
	return signCertificate(template, authority.PrivateKey.(crypto.Signer), nil)
}

func newAuthorityTemplate() *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Serafin cluster CA"},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}
}

// IssueCertificate returns a client and server certificate for one or more DNS names or IP addresses.
func IssueCertificate(authority tls.Certificate, names ...string) (tls.Certificate, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: names[0]},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}
	for _, name := range names {
		if address := net.ParseIP(name); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, name)
		}
	}
	return createCertificate(template, &authority)
}

// createCertificate signs template with issuer, or with the new key if issuer is nil.
func createCertificate(template *x509.Certificate, issuer *tls.Certificate) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("generate key: %w", err)
	}
	return signCertificate(template, key, issuer)
}

func signCertificate(template *x509.Certificate, key crypto.Signer, issuer *tls.Certificate) (tls.Certificate, error) {
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdating), time.Now().Add(validity)
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create certificate for %q: %w", template.Subject.CommonName, err)
	}
	leaf, err := x509.ParseCertificate(encoded)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf}, err
}
