package cli

import (
	"context"
	"strings"
	"time"

	"serafin.example/store/client"
)

const (
	// optionalReadTimeout limits a read that only adds convenience, such as a completion.
	optionalReadTimeout = 2 * time.Second
	completionPageSize  = 100
)

// appendCompletion adds "value<tab>description". It omits a value that would need quoting, because shells evaluate completions.
func appendCompletion(completions []string, prefix, value, description string) []string {
	const plainCharacters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-."
	if value == "" || !strings.HasPrefix(value, prefix) || strings.Trim(value, plainCharacters) != "" {
		return completions
	}
	return append(completions, value+"\t"+escapeText(description))
}

// CompleteEnvelopeID returns the newest envelopes whose id starts with prefix. An empty status selects all.
func CompleteEnvelopeID(ctx context.Context, api *client.Client, status client.EnvelopeStatus, prefix string) (completions []string) {
	ctx, cancel := context.WithTimeout(ctx, optionalReadTimeout)
	defer cancel()
	page, _ := api.ListEnvelopes(ctx, client.ListQuery{Status: status, Limit: completionPageSize}) // An error completes nothing.
	for _, summary := range page.Envelopes {
		completions = appendCompletion(completions, prefix, summary.ID, summary.Title)
	}
	return completions
}

// CompletePartyID returns the parties of an envelope whose id starts with prefix.
func CompletePartyID(ctx context.Context, api *client.Client, envelopeID, prefix string) (completions []string) {
	ctx, cancel := context.WithTimeout(ctx, optionalReadTimeout)
	defer cancel()
	record, err := api.GetEnvelope(ctx, envelopeID)
	if err != nil {
		return nil
	}
	for _, party := range record.Parties {
		completions = appendCompletion(completions, prefix, party.ID, formatAddress(party.Party)+", "+string(party.Status))
	}
	return completions
}
