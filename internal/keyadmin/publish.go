package keyadmin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"serafin.example/store/internal/adminclient"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/keyring"
)

// Result combines the responses of all nodes to one request.
type Result struct {
	Summaries []*keyring.Summary `json:"nodes"`
	// MissingNodes lists the members that have no summary, and Failure is the error of one of them.
	MissingNodes []ids.NodeID `json:"missing_nodes"`
	Failure      error        `json:"-"`
	// Newest is the summary with the most changes.
	Newest *keyring.Summary `json:"-"`
}

// QueryNodes returns the keys of every node that answers.
func (a *Administrator) QueryNodes(ctx context.Context) (*Result, error) {
	return a.callNodes(ctx, nil)
}

// publishChange fails unless a majority of one site has stored change. Starting nodes rely on that majority.
func (a *Administrator) publishChange(ctx context.Context, change keyring.Change) (*Result, error) {
	signed, err := keyring.SignChange(a.operator.GetAuthorityKey(), change)
	if err != nil {
		return nil, err
	}
	result, err := a.callNodes(ctx, keyring.Request{Change: signed})
	if err == nil && !result.hasMajority(ids.SiteA) && !result.hasMajority(ids.SiteB) {
		err = fmt.Errorf("no majority of either site has stored the change, because nodes %v did not confirm; repeat this command: %w", result.MissingNodes, result.Failure)
	}
	return result, err
}

func (a *Administrator) callNodes(ctx context.Context, body any) (*Result, error) {
	result := &Result{MissingNodes: []ids.NodeID{}, Failure: errors.New("cluster.json does not list them")}
	summaries, failures := make([]*keyring.Summary, len(a.nodes)), make([]error, len(a.nodes))
	var calls sync.WaitGroup
	for index, node := range a.nodes {
		calls.Go(func() {
			summaries[index], failures[index] = adminclient.CallNode[keyring.Summary](ctx, a.client, node.URL, keyring.Path, body)
		})
	}
	calls.Wait()
	// Nodes may disagree about the members while one is being added, so all of their lists count.
	var members []ids.NodeID
	for index, summary := range summaries {
		if summary == nil {
			// A refusal says more than a failed connection.
			if !adminclient.IsRefusal(result.Failure) {
				result.Failure = failures[index]
			}
			continue
		}
		result.Summaries, members = append(result.Summaries, summary), append(members, summary.Members...)
	}
	if len(result.Summaries) == 0 {
		return nil, fmt.Errorf("no node accepted the request: %w", result.Failure)
	}
	result.Newest = slices.MaxFunc(result.Summaries, func(a, b *keyring.Summary) int { return a.ChangeCount - b.ChangeCount })
	result.Newest.Members = slices.Compact(slices.Sorted(slices.Values(members)))
	for _, member := range result.Newest.Members {
		if !slices.ContainsFunc(result.Summaries, func(summary *keyring.Summary) bool { return summary.Node == member }) {
			result.MissingNodes = append(result.MissingNodes, member)
		}
	}
	return result, nil
}

// getNextSequence exceeds the sequence of every known change, because the set of changes only grows.
func (r *Result) getNextSequence() int { return r.Newest.ChangeCount + 1 }

func (r *Result) hasMajority(site ids.Site) bool {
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
