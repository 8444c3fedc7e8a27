package keyring

import (
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"slices"

	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/server/api"
)

// Path returns a Summary. A POST first applies a Request.
const Path = api.KeysPattern

// maxRevokedTokenCount bounds the file and the messages to about 3 MB. Key rotation is never refused.
const maxRevokedTokenCount = 10000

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

// GetRoute returns the operator's endpoint.
func (e *Exchanger) GetRoute() api.Route {
	return api.Route{Pattern: Path, Access: api.AccessOperator, Handlers: map[string]api.Handler{http.MethodGet: e.getSummary, http.MethodPost: e.postChange}}
}

func (e *Exchanger) postChange(writer http.ResponseWriter, request *http.Request) error {
	var body Request
	if err := json.NewDecoder(io.LimitReader(request.Body, 2*maxChangeLength)).Decode(&body); err != nil {
		return problem.Errorf(problem.InvalidRequest, `the body is not {"change": JWS} of at most %d bytes`, 2*maxChangeLength)
	}
	signed, err := decryptChange(e.Ring.options.Certificate.PrivateKey, body.Change)
	if err != nil {
		return problem.Errorf(problem.InvalidRequest, "%v", err)
	}
	_, change, err := verifyChange(e.authorityKeys, signed)
	if err != nil {
		return problem.Errorf(problem.InvalidRequest, "%v", err)
	}
	if revokedIDs := e.current.Load().revokedIDs; change.Kind == RevokeToken && !revokedIDs[change.ID] && len(revokedIDs) >= maxRevokedTokenCount {
		return problem.Errorf(problem.InvalidRequest, "the limit of %d revoked tokens is reached; retire the token's key instead", maxRevokedTokenCount)
	}
	if err := e.applyChanges([]byte(change.encoded)); err != nil {
		return problem.Errorf(problem.InvalidRequest, "%v", err)
	}
	if err := e.storeChanges(); err != nil {
		return err
	}
	return e.getSummary(writer, request)
}

func (e *Exchanger) getSummary(writer http.ResponseWriter, _ *http.Request) error {
	current := e.current.Load()
	return api.WriteJSON(writer, Summary{
		Node: e.options.Transport.GetSelf(), Members: slices.Concat(e.options.GetNodes(ids.SiteA), e.options.GetNodes(ids.SiteB)),
		ChangeCount: len(current.changes), TokenKeyIDs: listKeyIDs(current.tokenKeys), NewestTokenKeyID: current.newestTokenKeyID,
		RetiredTokenKeyIDs: listMembers(current.retiredTokenKeyIDs),
		RevokedTokenIDs:    listMembers(current.revokedIDs), SealKeyIDs: listKeyIDs(current.sealKeys), CurrentSealKeyID: e.GetKeyID(),
		Certificate: e.Ring.options.Certificate.Certificate[0],
	})
}

func listKeyIDs(keys jose.JSONWebKeySet) []string {
	keyIDs := make([]string, len(keys.Keys))
	for index, key := range keys.Keys {
		keyIDs[index] = key.KeyID
	}
	return keyIDs
}

// listMembers never returns nil, which would be encoded as null.
func listMembers(set map[string]bool) []string {
	return append([]string{}, slices.Sorted(maps.Keys(set))...)
}
