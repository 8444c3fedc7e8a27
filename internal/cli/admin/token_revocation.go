package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/internal/domain/keychange"
)

// RevokeToken makes every node reject a token, which is given as itself or by its id. No error or output quotes the token.
func (a *KeyAdministrator) RevokeToken(ctx context.Context, tokenOrID string) (err error) {
	tokenID, isID := tokenOrID, auth.IsTokenID(tokenOrID)
	if !isID {
		if tokenID, err = a.verifyToken(ctx, tokenOrID); err != nil {
			return err
		}
	}
	result, err := a.publishChange(ctx, keychange.Change{Kind: keychange.RevokeToken, ID: tokenID})
	if err != nil {
		return err
	}
	a.printResult(result, "Token %s is revoked", tokenID)
	if isID {
		fmt.Fprintln(a.output, "The id cannot be checked, because issued tokens are not recorded. If it is mistyped, the token is still valid; pass the token itself to be certain.")
	}
	return result.checkBothSites("the token")
}

// RevokeTenantTokens makes every node reject the tokens that have been issued for a tenant so far.
func (a *KeyAdministrator) RevokeTenantTokens(ctx context.Context, tenantName string) error {
	if err := auth.CheckTenantName(tenantName); err != nil {
		return err
	}
	change := keychange.Change{Kind: keychange.RevokeTenantTokens, ID: tenantName, Time: time.Now().UTC().Truncate(time.Microsecond)}
	result, err := a.publishChange(ctx, change)
	if err != nil {
		return err
	}
	a.printResult(result, "The tokens of tenant %q that were issued up to %s are revoked", tenantName, change.Time.Format(time.RFC3339Nano))
	return result.checkBothSites("the tokens")
}

// isTokenRevoked reports whether any node has revoked token.
func (r *KeyResult) isTokenRevoked(token auth.TokenInfo) bool {
	return slices.ContainsFunc(r.Summaries, func(summary *keychange.Summary) bool {
		return slices.Contains(summary.RevokedTokenIDs, token.ID) || auth.Revocations{TimesByTenantName: summary.RevokedTenants}.IsRevoked(token)
	})
}

// verifyToken returns the id of token, if a node accepts the token or has revoked it.
func (a *KeyAdministrator) verifyToken(ctx context.Context, token string) (tokenID string, err error) {
	info, err := auth.InspectToken(token)
	if err != nil || !auth.IsTokenID(info.ID) {
		return "", errors.New("the argument is not a token, and not a token id of 26 capital letters and digits")
	}
	known, err := a.QueryNodes(ctx)
	if err != nil || slices.Contains(known.Newest.RevokedTokenIDs, info.ID) {
		return info.ID, err
	}
	var urls []string
	for index, summary := range known.byNodeIndex {
		if summary != nil {
			urls = append(urls, a.nodes[index].URL)
		}
	}
	// A valid tenant's token gets 403.
	_, err = clusterclient.GetFromAnyNode[keychange.Summary](ctx, a.client.WithToken(token), urls, keychange.Path)
	if err != nil && !clusterclient.IsForbidden(err) {
		return "", fmt.Errorf("nothing was revoked, because no reachable node accepts the token; to revoke it all the same, pass its id %s: %w", info.ID, err)
	}
	return info.ID, nil
}
