package provision

import (
	"crypto"
	"crypto/x509"
	"path/filepath"
	"time"

	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/domain/auth"
)

// GetAuthorityKey returns the private key of the certificate authority, which also signs key changes.
func (o *Operator) GetAuthorityKey() crypto.PrivateKey { return o.keys.authority.PrivateKey }

// GetRoots returns a pool with the certificate authority.
func (o *Operator) GetRoots() *x509.CertPool {
	roots := x509.NewCertPool()
	roots.AddCert(o.keys.authority.Leaf)
	return roots
}

// ReplaceTokenKey makes key sign all further tokens. It signs the tokens of the cluster file again,
// with the same claims and new ids, except for those that isRevoked reports.
func (o *Operator) ReplaceTokenKey(key jose.JSONWebKey, isRevoked func(auth.TokenInfo) bool) error {
	if err := o.reissueTokens(isRevoked, func(claims auth.Claims) (string, error) { return auth.IssueToken(key, claims) }); err != nil {
		return err
	}
	return atomicfile.WriteJSON(filepath.Join(o.directory, tokenKeyFileName), key, atomicfile.Sync)
}

// RenewTokens replaces the tokens of the cluster file by ones that expire after lifetime, except for those that isRevoked reports.
func (o *Operator) RenewTokens(lifetime time.Duration, isRevoked func(auth.TokenInfo) bool) error {
	return o.reissueTokens(isRevoked, func(claims auth.Claims) (string, error) { return IssueToken(o.directory, claims, lifetime) })
}

func (o *Operator) reissueTokens(isRevoked func(auth.TokenInfo) bool, issueToken func(auth.Claims) (string, error)) (err error) {
	reissueToken := func(token string) (string, error) {
		if info, err := auth.InspectToken(token); err == nil && !isRevoked(info) {
			return issueToken(info.Claims)
		}
		return token, nil
	}
	file := o.ClusterFile
	if file.OperatorToken, err = reissueToken(file.OperatorToken); err != nil {
		return err
	}
	for name, token := range file.Tokens {
		if file.Tokens[name], err = reissueToken(token); err != nil {
			return err
		}
	}
	return o.writeClusterFile()
}
