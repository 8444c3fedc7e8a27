package cli

import (
	"context"
	"encoding/hex"
	"errors"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
)

// bulkLookupTimeout outlasts a handoff.
const bulkLookupTimeout = 10 * time.Second

func deriveBulkSendID(idempotencyKey string) string {
	return hex.EncodeToString(ids.DeriveRequestID(idempotencyKey))
}

// selectBulkKey returns the first of keys that has envelopes, or else keys[0].
func (s Session) selectBulkKey(ctx context.Context, keys []string) (string, error) {
	if len(keys) == 1 {
		return keys[0], nil
	}
	isLookupComplete := true
	for _, key := range keys {
		isUsed, err := s.hasEnvelopes(ctx, key)
		if errors.Is(err, client.ErrIncompleteList) {
			isLookupComplete = false
			continue
		}
		if client.HasCode(err, client.CodeForbidden) {
			s.printNote("The token lacks the scope read, so earlier runs are not looked up. If one had another order of the documents " +
				"or another Unicode form of the title, its rows are sent again.")
			return keys[0], nil
		}
		if ctx.Err() == nil && (client.HasCode(err, client.CodeUnavailable) || errors.Is(err, context.DeadlineExceeded)) {
			// A site that has restarted in isolation accepts new envelopes, but lists none.
			isLookupComplete = false
			break
		}
		if isUsed || err != nil {
			return key, err
		}
	}
	if !isLookupComplete {
		s.printNote("Lists are unavailable or incomplete. If an earlier run had another order of the documents or another Unicode form of the title, " +
			"its rows are sent again. Check 'serafin list' for the title while both sites are reachable.")
	}
	return keys[0], nil
}

// hasEnvelopes returns client.ErrIncompleteList if an empty list may omit envelopes.
func (s Session) hasEnvelopes(ctx context.Context, idempotencyKey string) (isUsed bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, bulkLookupTimeout)
	defer cancel()
	query := client.ListQuery{BulkSendID: deriveBulkSendID(idempotencyKey), Limit: 1}
	for _, err = range s.Client.IterateEnvelopes(ctx, query) {
		if !errors.Is(err, client.ErrIncompleteList) {
			return err == nil, err
		}
	}
	return false, err
}

// countEnvelopes returns a lower bound for the envelopes of a bulk send, and whether the list was incomplete or unavailable.
// It returns 0 and false for a token that may not list.
func (s Session) countEnvelopes(ctx context.Context, idempotencyKey string) (count int, isListIncomplete bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(optionalReadTimeout, cancel)
	defer timer.Stop()
	for _, err := range s.Client.IterateEnvelopes(ctx, client.ListQuery{BulkSendID: deriveBulkSendID(idempotencyKey)}) {
		if isListIncomplete = isListIncomplete || err != nil && !client.HasCode(err, client.CodeForbidden); err == nil {
			count++
			timer.Reset(optionalReadTimeout)
		}
	}
	return count, isListIncomplete
}
