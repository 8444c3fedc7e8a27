package admin

import (
	"context"
	"fmt"

	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/backupapi"
	"serafin.example/store/internal/domain/keychange"
)

// ImportSealKey publishes the public key of another cluster's seals.
func (a *KeyAdministrator) ImportSealKey(ctx context.Context, key jose.JSONWebKey) error {
	return a.publishToBothSites(ctx, keychange.Change{Kind: keychange.ImportSealKey, Key: &key})
}

// SetRestore starts the full restore of a repository, or ends it if repositoryID is empty. A start needs every node,
// because one that has missed it would answer 404.
func (a *KeyAdministrator) SetRestore(ctx context.Context, repositoryID string) error {
	known, err := a.QueryNodes(ctx)
	if err != nil {
		return err
	}
	change := keychange.Change{Kind: keychange.SetRestore, ID: repositoryID, Sequence: known.getNextSequence()}
	if repositoryID == "" {
		return a.publishToBothSites(ctx, change)
	}
	if _, err = requireAllNodes(known, nil); err == nil {
		_, err = requireAllNodes(a.publishChange(ctx, change))
	}
	return err
}

func (a *KeyAdministrator) publishToBothSites(ctx context.Context, change keychange.Change) error {
	result, err := a.publishChange(ctx, change)
	if err == nil && (!result.hasMajority(ids.SiteA) || !result.hasMajority(ids.SiteB)) {
		err = fmt.Errorf("a majority of each site must confirm, but nodes %v have not: %w", result.MissingNodes, result.Failure)
	}
	return err
}

// SignRecord returns the signature with which the cluster restores a record that has no seal.
func (a *KeyAdministrator) SignRecord(record *backupapi.Record) (string, error) {
	return record.CreateSignature(a.operator.GetAuthorityKey())
}
