package backupapi

import (
	"bytes"
	"crypto"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/base/ids"
)

// signatureType is the JWS `typ` header, which separates these signatures from the authority's others.
const signatureType = "serafin-restored-record-v1"

// NeedsSignature reports whether no seal proves a record that has passed Verify. Anyone can compute a hash chain.
func (r *Record) NeedsSignature() bool {
	return len(r.Steps) == 0 || r.GetLastStep().Seal == "" || r.GetKey().GetTenant() == ids.AuditTenant || !r.isTenantProven()
}

// isTenantProven reports whether the id derives from the record's tenant, because a seal covers only the id. It is false also for
// a later row of a bulk send, and for a create without an idempotency key.
func (r *Record) isTenantProven() bool {
	key := r.GetKey()
	derived := ids.NewEnvelopeID(key.GetOrigin(), key.GetTenant(), r.Steps[0].Step.Request.IdempotencyKey, 0)
	return ids.NewEnvelopeKey(key.GetTenant(), derived).GetCreateKey() == key.GetCreateKey()
}

// computeSignedDigest covers the envelope key, and the chain or the tombstone.
func (r *Record) computeSignedDigest() []byte {
	content := r.Tombstone.GetCreateFingerprint()
	if len(r.Steps) > 0 {
		content = r.GetLastStep().Hash
	}
	digest := sha256.Sum256(slices.Concat(r.EnvelopeKey, content))
	return digest[:]
}

// CreateSignature returns the value of SignatureParameter. authorityKey is the P-256 key of the target cluster's certificate authority.
func (r *Record) CreateSignature(authorityKey crypto.PrivateKey) (string, error) {
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.ES256, Key: authorityKey}, new(jose.SignerOptions).WithType(signatureType))
	if err != nil {
		return "", fmt.Errorf("sign with the key of the certificate authority: %w", err)
	}
	signature, err := signer.Sign(r.computeSignedDigest())
	if err != nil {
		return "", err
	}
	return signature.CompactSerialize()
}

// IsSignatureValid reports whether encoded is the result of CreateSignature for r and one of authorityKeys.
func (r *Record) IsSignatureValid(encoded string, authorityKeys []crypto.PublicKey) bool {
	signature, err := jose.ParseSignedCompact(encoded, []jose.SignatureAlgorithm{jose.ES256})
	if err != nil || signature.Signatures[0].Protected.ExtraHeaders[jose.HeaderType] != signatureType {
		return false
	}
	return slices.ContainsFunc(authorityKeys, func(key crypto.PublicKey) bool {
		payload, err := signature.Verify(key)
		return err == nil && bytes.Equal(payload, r.computeSignedDigest())
	})
}
