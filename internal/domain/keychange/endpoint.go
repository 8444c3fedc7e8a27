package keychange

import "serafin.example/store/internal/base/ids"

// Path returns a Summary. A POST first applies a Request. It is the only route that accepts a token of the certificate authority.
const Path = "/v1/admin/keys"

// Request is the body of a POST to Path.
type Request struct {
	// Change is the result of SignChange or of EncryptChange.
	Change string `json:"change"`
}

// Summary describes the keys of one node. It has no private part.
type Summary struct {
	Node ids.NodeID `json:"node"`
	// Members lists the nodes of both sites.
	Members     []ids.NodeID `json:"members"`
	ChangeCount int          `json:"change_count"`
	TokenKeyIDs []string     `json:"token_key_ids"`
	// NewestTokenKeyID is empty until the first rotation.
	NewestTokenKeyID   string   `json:"newest_token_key_id"`
	RetiredTokenKeyIDs []string `json:"retired_token_key_ids"`
	RevokedTokenIDs    []string `json:"revoked_token_ids"`
	SealKeyIDs         []string `json:"seal_key_ids"`
	CurrentSealKeyID   string   `json:"current_seal_key_id"`
	// Certificate is in DER form. A node without one cannot decrypt a change.
	Certificate []byte `json:"certificate,omitempty"`
}
