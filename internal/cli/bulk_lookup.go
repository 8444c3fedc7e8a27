package cli

import (
	"context"
	"encoding/hex"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/ids"
)

func deriveBulkSendID(idempotencyKey string) string {
	return hex.EncodeToString(ids.DeriveRequestID(idempotencyKey))
}

// selectBulkKey returns the first of keys that has envelopes, or else keys[0].
func (s Session) selectBulkKey(ctx context.Context, keys []string) (string, error) {
	if len(keys) == 1 {
		return keys[0], nil
	}
	for _, key := range keys {
		query := client.ListQuery{BulkSendID: deriveBulkSendID(key), Limit: 1}
		for isFirstPage := true; isFirstPage || query.Cursor != ""; isFirstPage = false {
			page, err := s.Client.ListEnvelopes(ctx, query)
			if err != nil || len(page.Envelopes) > 0 {
				return key, err
			}
			query.Cursor = page.NextCursor
		}
	}
	return keys[0], nil
}

// countEnvelopes returns a lower bound for the envelopes of a bulk send, which is exact if the list is complete.
func (s Session) countEnvelopes(ctx context.Context, idempotencyKey string) (count int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(optionalReadTimeout, cancel)
	defer timer.Stop()
	for _, err := range s.Client.IterateEnvelopes(ctx, client.ListQuery{BulkSendID: deriveBulkSendID(idempotencyKey)}) {
		if err == nil {
			count++
			timer.Reset(optionalReadTimeout)
		}
	}
	return count
}
