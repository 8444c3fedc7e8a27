package keychange

import (
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
)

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
	// RevokedTenants has the time up to which the tokens of each named tenant are revoked.
	RevokedTenants map[string]time.Time `json:"revoked_tenants,omitempty"`
	// TokenKeySequence is the Change.Sequence of NewestTokenKeyID.
	TokenKeySequence int `json:"token_key_sequence,omitempty"`
	// RestoringRepositoryID is empty unless a full restore is unfinished.
	RestoringRepositoryID string `json:"restoring_repository_id,omitempty"`
	// Certificate is in DER form. A node without one cannot decrypt a change.
	Certificate []byte `json:"certificate,omitempty"`
}

// ShowsChange reports whether the node has the state that change requests.
func (s *Summary) ShowsChange(change Change) bool {
	switch change.Kind {
	case AddTokenKey:
		return slices.Contains(s.TokenKeyIDs, change.Key.KeyID)
	case RetireTokenKey:
		return slices.Contains(s.RetiredTokenKeyIDs, change.ID)
	case RevokeToken:
		return slices.Contains(s.RevokedTokenIDs, change.ID)
	case RevokeTenantTokens:
		return !s.RevokedTenants[change.ID].Before(change.Time)
	case SetRestore:
		return s.RestoringRepositoryID == change.ID
	case AddSealKey, ImportSealKey:
		return slices.Contains(s.SealKeyIDs, change.Key.KeyID)
	case ActivateSealKey:
		return s.CurrentSealKeyID == change.ID
	}
	return false
}
