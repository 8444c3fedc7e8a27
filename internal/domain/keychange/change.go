// Package keychange defines the signed changes of a cluster's keys, and the endpoint that receives them.
package keychange

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/domain/auth"
)

const (
	// changeType is the JWS `typ` header, which carries the format version.
	changeType = "serafin-key-change-v1"
	// MaxLength is several times the length of the largest change, which has a private key.
	MaxLength = 4 << 10
)

// Kind selects the effect of a Change.
type Kind string

// The kinds of change.
const (
	// AddTokenKey makes nodes accept tokens signed with the public key Key. The highest Sequence is the newest key.
	AddTokenKey Kind = "add_token_key"
	// RetireTokenKey permanently rejects all tokens signed with the key whose kid is ID.
	RetireTokenKey Kind = "retire_token_key"
	// RevokeToken permanently rejects the token whose id is ID.
	RevokeToken Kind = "revoke_token"
	// RevokeTenantTokens permanently rejects the tokens that were issued up to Time for the tenant whose name is ID.
	RevokeTenantTokens Kind = "revoke_tenant_tokens"
	// AddSealKey distributes the private key Key and publishes its public part.
	AddSealKey Kind = "add_seal_key"
	// ActivateSealKey selects the key whose kid is ID for new seals. The highest Sequence wins.
	ActivateSealKey Kind = "activate_seal_key"
	// ImportSealKey publishes the public key Key of another cluster, whose envelopes are restored. It needs cluster version 5.
	ImportSealKey Kind = "import_seal_key"
	// SetRestore starts the full restore of the repository ID, or ends it if ID is empty. The highest Sequence wins. It needs cluster version 5.
	SetRestore Kind = "set_restore"
)

// Change is one operation of an operator. It is idempotent.
type Change struct {
	Kind     Kind             `json:"kind"`
	Key      *jose.JSONWebKey `json:"key,omitempty"`
	ID       string           `json:"id,omitempty"`
	Sequence int              `json:"sequence,omitempty"`
	Time     time.Time        `json:"time,omitzero"`
	// RetiresEarlierKeys makes an AddTokenKey also retire every key whose highest Sequence is lower, including keys that
	// arrive later. It is not a Kind, because a program of cluster version 4 would not store and pass on an unknown one.
	RetiresEarlierKeys bool `json:"retires_earlier_keys,omitempty"`
}

func (c Change) validate() error {
	var key any
	if c.Key != nil && c.Key.KeyID != "" {
		key = c.Key.Key
	}
	var isValid bool
	switch c.Kind {
	case AddTokenKey, ImportSealKey:
		_, isValid = key.(ed25519.PublicKey)
	case AddSealKey:
		_, isValid = key.(ed25519.PrivateKey)
	case RetireTokenKey:
		isValid = c.ID != ""
	case RevokeToken:
		isValid = auth.IsTokenID(c.ID)
	case RevokeTenantTokens:
		isValid = auth.CheckTenantName(c.ID) == nil && !c.Time.IsZero()
	case ActivateSealKey:
		isValid = c.ID != "" && c.Sequence > 0
	case SetRestore:
		isValid = c.Sequence > 0
	}
	if !isValid {
		return fmt.Errorf("change of kind %.40q is unknown, or has an invalid key, id or sequence", c.Kind)
	}
	return nil
}

// SignChange returns change as a compact JWS. authorityKey is the P-256 key of the certificate authority.
func SignChange(authorityKey crypto.PrivateKey, change Change) (string, error) {
	payload, err := json.Marshal(change)
	if err = errors.Join(err, change.validate()); err != nil {
		return "", err
	}
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.ES256, Key: authorityKey}, new(jose.SignerOptions).WithType(changeType))
	if err != nil {
		return "", fmt.Errorf("sign with the key of the certificate authority: %w", err)
	}
	signature, err := signer.Sign(payload)
	if err != nil {
		return "", err
	}
	return signature.CompactSerialize()
}

// Digest identifies a change by its payload, or a set of changes.
type Digest [sha256.Size]byte

// SignedChange is a change whose signature is verified.
type SignedChange struct {
	Change
	// Encoded is the compact JWS.
	Encoded string
}

// VerifyChange accepts a signature by any of authorityKeys. Its errors never quote encoded, which may hold a private key.
func VerifyChange(authorityKeys []crypto.PublicKey, encoded string) (Digest, SignedChange, error) {
	signature, err := jose.ParseSignedCompact(encoded, []jose.SignatureAlgorithm{jose.ES256})
	if err != nil || len(encoded) > MaxLength || signature.Signatures[0].Protected.ExtraHeaders[jose.HeaderType] != changeType {
		return Digest{}, SignedChange{}, fmt.Errorf("change is not a compact JWS with alg ES256 and typ %s", changeType)
	}
	for _, key := range authorityKeys {
		payload, err := signature.Verify(key)
		if err != nil {
			continue
		}
		// Serializing again removes characters that the parser ignores, such as line breaks.
		verified := SignedChange{}
		if verified.Encoded, err = signature.CompactSerialize(); err != nil || json.Unmarshal(payload, &verified.Change) != nil {
			return Digest{}, SignedChange{}, errors.New("change has a malformed payload")
		}
		return sha256.Sum256(payload), verified, verified.validate()
	}
	return Digest{}, SignedChange{}, errors.New("change is not signed by the certificate authority of this cluster")
}
