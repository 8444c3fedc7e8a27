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
}

func (r *Record) verifySeal(keys *KeySet) error {
	if r.Status != StatusCompleted {
		if r.Seal != "" {
			return newVerificationError("record with status %q has a seal", r.Status)
		}
		return nil
	}
	signature, err := jose.ParseSignedCompact(r.Seal, []jose.SignatureAlgorithm{jose.EdDSA})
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
	if expected := (sealPayload{EnvelopeID: r.ID, Version: r.Version, StepHash: r.Steps[len(r.Steps)-1].Hash}); payload != expected {
		return newVerificationError("seal covers %+v, expected %+v", payload, expected)
	}
	return nil
}
