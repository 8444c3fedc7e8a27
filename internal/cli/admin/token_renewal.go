package admin

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/domain/auth"
)

// RenewTokens replaces the tokens in the operator directory's cluster file. It asks the nodes first, so that it revives no revoked token.
func (a *KeyAdministrator) RenewTokens(ctx context.Context, lifetime time.Duration) (*clusterfile.File, error) {
	known, err := a.QueryNodes(ctx)
	if err != nil {
		return nil, err
	}
	err = a.operator.RenewTokens(lifetime, func(token auth.TokenInfo) bool {
		isRevoked := known.isTokenRevoked(token)
		if isRevoked {
			fmt.Fprintf(a.output, "Token %s is revoked, and is not renewed.\n", token.ID)
		}
		return isRevoked
	})
	if err == nil {
		fmt.Fprintf(a.output, "%s now has these tokens. The previous ones stay valid until they expire.\n", filepath.Join(a.directory, clusterfile.Name))
	}
	return a.operator.ClusterFile, err
}
