package keyring

import (
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"slices"

	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/keychange"
	"serafin.example/store/internal/server/api"
)

// maxRevokedTokenCount bounds the file and the messages to about 3 MB. Key rotation is never refused.
const maxRevokedTokenCount = 10000

// GetRoute returns the operator's endpoint.
func (e *Exchanger) GetRoute() api.Route {
	// A command sends its change to every node.
	policies := api.Policies{http.MethodPost: {Audit: &api.Audit{Operation: "key_change", Describe: e.describeChange, IsBulk: true}}}
	return api.Route{Pattern: keychange.Path, Access: api.AccessOperator, Policies: policies, Handlers: map[string]api.Handler{http.MethodGet: e.getSummary, http.MethodPost: e.postChange}}
}

func (e *Exchanger) readChange(request *http.Request) (digest keychange.Digest, change keychange.SignedChange, _ error) {
	var body keychange.Request
	if err := json.NewDecoder(io.LimitReader(request.Body, 2*keychange.MaxLength)).Decode(&body); err != nil {
		return digest, change, problem.Errorf(problem.InvalidRequest, `the body is not {"change": JWS} of at most %d bytes`, 2*keychange.MaxLength)
	}
	signed, err := keychange.DecryptChange(e.Ring.options.GetCertificate().PrivateKey, body.Change)
	if err == nil {
		digest, change, err = keychange.VerifyChange(e.authorityKeys, signed)
	}
	if err != nil {
		return digest, change, problem.Errorf(problem.InvalidRequest, "%v", err)
	}
	return digest, change, nil
}

func (e *Exchanger) describeChange(request *http.Request) (target, detail string, _ error) {
	_, change, err := e.readChange(request)
	if target = change.ID; change.Key != nil {
		target = change.Key.KeyID
	}
	return target, string(change.Kind), err
}

func (e *Exchanger) postChange(writer http.ResponseWriter, request *http.Request) error {
	digest, change, err := e.readChange(request)
	if err != nil {
		return err
	}
	if err := e.checkRevocation(digest, change.Kind); err != nil {
		return err
	}
	if err := e.applyChanges([]byte(change.Encoded)); err != nil {
		return problem.Errorf(problem.InvalidRequest, "%v", err)
	}
	if err := e.storeChanges(); err != nil {
		return err
	}
	return e.getSummary(writer, request)
}

// checkRevocation accepts every change of another kind.
func (e *Exchanger) checkRevocation(digest keychange.Digest, kind keychange.Kind) error {
	current := e.current.Load()
	switch _, isKnown := current.changes[digest]; {
	case isKnown || kind != keychange.RevokeToken && kind != keychange.RevokeTenantTokens:
	case current.revocationCount >= maxRevokedTokenCount:
		return problem.Errorf(problem.InvalidRequest, "the limit of %d revoked tokens is reached; retire the token's key instead", maxRevokedTokenCount)
	case kind == keychange.RevokeTenantTokens && !e.options.Transport.GetClusterVersion().IsActive(clusterversion.ExtendedRules):
		return problem.Errorf(problem.InvalidRequest, "revoking a tenant's tokens needs cluster version %d; finish the upgrade, or revoke each token", clusterversion.ExtendedRules)
	}
	return nil
}

func (e *Exchanger) getSummary(writer http.ResponseWriter, _ *http.Request) error {
	current := e.current.Load()
	return api.WriteJSON(writer, keychange.Summary{
		Node: e.options.Transport.GetSelf(), Members: slices.Concat(e.options.GetNodes(ids.SiteA), e.options.GetNodes(ids.SiteB)),
		ChangeCount: len(current.changes), TokenKeyIDs: listKeyIDs(current.tokenKeys), NewestTokenKeyID: current.newestTokenKeyID,
		RetiredTokenKeyIDs: listMembers(current.retiredTokenKeyIDs), TokenKeySequence: current.newestTokenKeySequence,
		RevokedTokenIDs: listMembers(current.revocations.TokenIDs), RevokedTenants: current.revocations.TimesByTenantName,
		SealKeyIDs: listKeyIDs(current.sealKeys), CurrentSealKeyID: e.GetKeyID(),
		Certificate: e.Ring.options.GetCertificate().Certificate[0], RestoringRepositoryID: current.restore.ID,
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
