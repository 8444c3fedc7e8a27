package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/domain/keychange"
)

// KeyResult combines the responses of all nodes to one request.
type KeyResult struct {
	Summaries []*keychange.Summary `json:"nodes"`
	// MissingNodes lists the members that have no summary, and Failure is the error of one of them.
	MissingNodes []ids.NodeID `json:"missing_nodes"`
	Failure      error        `json:"-"`
	// Newest is a copy of the summary with the most changes, with the members and revoked tokens of all summaries.
	Newest *keychange.Summary `json:"-"`

	// byNodeIndex has the summary, or nil, of each node of the cluster file.
	byNodeIndex []*keychange.Summary
}

// QueryNodes returns the keys of every node that answers.
func (a *KeyAdministrator) QueryNodes(ctx context.Context) (*KeyResult, error) {
	return a.callNodes(ctx, nil, func(int) any { return nil })
}

// publishChange fails unless a majority of one site has stored change. Starting nodes rely on that majority.
func (a *KeyAdministrator) publishChange(ctx context.Context, change keychange.Change) (*KeyResult, error) {
	signed, err := keychange.SignChange(a.operator.GetAuthorityKey(), change)
	if err != nil {
		return nil, err
	}
	result, err := a.callNodes(ctx, &change, func(int) any { return keychange.Request{Change: signed} })
	if err == nil && !result.hasMajority(ids.SiteA) && !result.hasMajority(ids.SiteB) {
		err = fmt.Errorf("no majority of either site has stored the change, because nodes %v did not confirm; repeat this command: %w", result.MissingNodes, result.Failure)
	}
	return result, err
}

// distributeSealKey fails unless every member has stored key. It sends nothing while any node lists a member that
// does not answer: that may be a decommissioned one, to which the node would pass the key on.
func (a *KeyAdministrator) distributeSealKey(ctx context.Context, key jose.JSONWebKey) (*KeyResult, error) {
	known, err := requireAllNodes(a.QueryNodes(ctx))
	if err != nil {
		return nil, err
	}
	// The sequence tells a node that key is newer than its active key, so that it accepts the links of nodes that activate key first.
	change := keychange.Change{Kind: keychange.AddSealKey, Key: &key, Sequence: known.getNextSequence()}
	signed, err := keychange.SignChange(a.operator.GetAuthorityKey(), change)
	if err != nil {
		return nil, err
	}
	requests := make([]any, len(a.nodes))
	for index, summary := range known.byNodeIndex {
		// A URL that has not answered gets an invalid change, so that it cannot confirm.
		var request keychange.Request
		if summary != nil {
			if len(summary.Members) != len(known.Newest.Members) {
				return nil, fmt.Errorf("node %s lists the members %v, but others list %v; repeat this command when they agree", summary.Node, summary.Members, known.Newest.Members)
			}
			if request.Change, err = keychange.EncryptChange(signed, summary, a.operator.GetRoots()); err != nil {
				return nil, err
			}
		}
		requests[index] = request
	}
	return requireAllNodes(a.callNodes(ctx, &change, func(nodeIndex int) any { return requests[nodeIndex] }))
}

func requireAllNodes(result *KeyResult, err error) (*KeyResult, error) {
	if err == nil && len(result.MissingNodes) > 0 {
		err = fmt.Errorf("nodes %v have not confirmed; repeat this command when they are up or decommissioned: %w", result.MissingNodes, result.Failure)
	}
	return result, err
}

// callNode uses the token of the certificate authority for a node that lacks the current token key.
func (a *KeyAdministrator) callNode(ctx context.Context, url string, body any) (*keychange.Summary, error) {
	summary, err := clusterclient.CallNode[keychange.Summary](ctx, a.client, url, keychange.Path, body)
	if clusterclient.IsTokenRejected(err) {
		return clusterclient.CallNode[keychange.Summary](ctx, a.authorityClient, url, keychange.Path, body)
	}
	return summary, err
}

// callNodes counts a node as missing unless its response shows change, which is nil for a query.
func (a *KeyAdministrator) callNodes(ctx context.Context, change *keychange.Change, getBody func(nodeIndex int) any) (*KeyResult, error) {
	result := &KeyResult{MissingNodes: []ids.NodeID{}, Failure: errors.New("cluster.json does not list them")}
	summaries, failures := make([]*keychange.Summary, len(a.nodes)), make([]error, len(a.nodes))
	var calls sync.WaitGroup
	for index, node := range a.nodes {
		calls.Go(func() {
			summaries[index], failures[index] = a.callNode(ctx, node.URL, getBody(index))
			if failures[index] == nil && change != nil && !summaries[index].ShowsChange(*change) {
				summaries[index], failures[index] = nil, fmt.Errorf("%s: %w", node.URL, clusterclient.ErrChangeNotShown)
			}
		})
	}
	calls.Wait()
	result.byNodeIndex = summaries
	// Nodes may disagree about the members while one is being added, so all of their lists count.
	var members []ids.NodeID
	for index, summary := range summaries {
		if summary == nil {
			// A refusal says more than a failed connection.
			if !clusterclient.IsRefusal(result.Failure) {
				result.Failure = failures[index]
			}
			continue
		}
		result.Summaries, members = append(result.Summaries, summary), append(members, summary.Members...)
	}
	if len(result.Summaries) == 0 {
		return nil, fmt.Errorf("no node accepted the request: %w", result.Failure)
	}
	result.Newest = new(*slices.MaxFunc(result.Summaries, func(a, b *keychange.Summary) int { return a.ChangeCount - b.ChangeCount }))
	result.Newest.Members = slices.Compact(slices.Sorted(slices.Values(members)))
	var revokedTokenIDs []string
	for _, summary := range result.Summaries {
		revokedTokenIDs = append(revokedTokenIDs, summary.RevokedTokenIDs...)
	}
	result.Newest.RevokedTokenIDs = slices.Compact(slices.Sorted(slices.Values(revokedTokenIDs)))
	for _, member := range result.Newest.Members {
		if !slices.ContainsFunc(result.Summaries, func(summary *keychange.Summary) bool { return summary.Node == member }) {
			result.MissingNodes = append(result.MissingNodes, member)
		}
	}
	return result, nil
}

// getNextSequence exceeds the sequence of every known change, because the set of changes only grows.
func (r *KeyResult) getNextSequence() int { return r.Newest.ChangeCount + 1 }

// listTokenKeyIDs returns the keys that any node accepts or has retired.
func (r *KeyResult) listTokenKeyIDs() (keyIDs []string) {
	for _, summary := range r.Summaries {
		keyIDs = slices.Concat(keyIDs, summary.TokenKeyIDs, summary.RetiredTokenKeyIDs)
	}
	return slices.Compact(slices.Sorted(slices.Values(keyIDs)))
}

// checkBothSites requires a majority of each site, because a site starts and serves without the other.
func (r *KeyResult) checkBothSites(subject string) error {
	for _, site := range []ids.Site{ids.SiteA, ids.SiteB} {
		if !r.hasMajority(site) {
			return fmt.Errorf("site %s may still accept %s, because no majority of its nodes has confirmed; repeat this command when they can be reached: %w", site, subject, r.Failure)
		}
	}
	return nil
}

func (r *KeyResult) hasMajority(site ids.Site) bool {
	balance := 0
	for _, member := range r.Newest.Members {
		switch {
		case member.GetSite() != site:
		case slices.Contains(r.MissingNodes, member):
			balance--
		default:
			balance++
		}
	}
	return balance > 0
}
