package client

import (
	"context"
	"fmt"
	"net/http"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-json-experiment/json"
)

// KeySet holds the public keys that verify seals. Its JSON form is a JWK set.
type KeySet struct {
	Keys []jose.JSONWebKey `json:"keys"`
}

// ParseKeySet parses a JWK set, such as an archived response of GET /v1/keys.
func ParseKeySet(data []byte) (*KeySet, error) {
	keys := &KeySet{}
	if err := json.Unmarshal(data, keys); err != nil {
		return nil, fmt.Errorf("parse key set: %w", err)
	}
	return keys, nil
}

// GetKeys returns the cluster's seal keys.
func (c *Client) GetKeys(ctx context.Context) (*KeySet, error) {
	keys, err := sendForJSON[KeySet](ctx, c, &call{method: http.MethodGet, path: "/v1/keys"})
	if err != nil {
		return nil, err
	}
	return &keys, nil
}

type sealPayload struct {
	EnvelopeID string `json:"envelope_id"`
	Version    int    `json:"version"`
	StepHash   Hash   `json:"step_hash"`
	// ImportHash replaces StepHash in the seal of an import.
	ImportHash Hash `json:"import_hash"`
}

func (r *Record) verifySeal(keys *KeySet) error {
	lastHash := r.Steps[len(r.Steps)-1].Hash
	switch {
	case r.Import != nil && r.Seal != "", r.Import == nil && r.ImportSeal != "":
		return newVerificationError("import_seal belongs to an imported record, and seal to any other")
	case r.Import != nil:
		return verifySignedPayload(r.ImportSeal, keys, sealPayload{EnvelopeID: r.ID, Version: r.Version, ImportHash: lastHash})
	case r.Status == StatusCompleted:
		return verifySignedPayload(r.Seal, keys, sealPayload{EnvelopeID: r.ID, Version: r.Version, StepHash: lastHash})
	case r.Seal != "":
		return newVerificationError("record with status %q has a seal", r.Status)
	}
	return nil
}

func verifySignedPayload(seal string, keys *KeySet, expected sealPayload) error {
	signature, err := jose.ParseSignedCompact(seal, []jose.SignatureAlgorithm{jose.EdDSA})
	if err != nil {
		return newVerificationError("parse seal: %v", err)
	}
	keyID := signature.Signatures[0].Header.KeyID
	var candidates []jose.JSONWebKey
	if keys != nil {
		candidates = (&jose.JSONWebKeySet{Keys: keys.Keys}).Key(keyID)
	}
	if len(candidates) == 0 {
		return newVerificationError("seal key %q is not in the key set", keyID)
	}
	data, err := signature.Verify(candidates[0].Public())
	if err != nil {
		return newVerificationError("seal signature with key %q: %v", keyID, err)
	}
	var payload sealPayload
	if err := json.Unmarshal(data, &payload); err != nil {
		return newVerificationError("parse seal payload: %v", err)
	}
	if payload != expected {
		return newVerificationError("seal covers %+v, expected %+v", payload, expected)
	}
	return nil
}
