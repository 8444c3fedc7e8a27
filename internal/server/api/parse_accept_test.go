package api

import (
	"context"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/domain/storeapi"
)

func TestOnlyAnExplicitPreferenceSelectsTheArray(t *testing.T) {
	for accept, isExpected := range map[string]bool{
		"application/json":                                  true,
		"Application/JSON; charset=utf-8":                   true,
		"application/problem+json,application/json":         true,
		"application/x-ndjson;q=0.5, application/json, */*": true,
		"application/json, */*;q=0":                         true,
		"":                                                  false,
		"*/*":                                               false,
		"application/json;q=0":                              false,
		"application/json, text/plain, */*":                 false,
		"application/json, */*;q=0.5":                       false,
		"application/json, application/*":                   false,
		"application/json, application/x-ndjson":            false,
		"application/problem+json":                          false,
		`text/plain;note="a,application/json,b"`:            false,
	} {
		require.Equal(t, isExpected, prefersJSONArray([]string{accept}), accept)
	}
	require.False(t, prefersJSONArray([]string{"application/json", "*/*"}))
}

func FuzzAccept(f *testing.F) {
	f.Add(`application/json;q=0.9, text/plain;a="b\"", */*;q=NaN`)
	f.Fuzz(func(t *testing.T, accept string) {
		if prefersJSONArray([]string{accept}) {
			require.Contains(t, strings.ToLower(accept), contentTypeJSON)
		}
	})
}

func TestArrayIsClosedAfterAFailure(t *testing.T) {
	f := newFixture(t)
	f.options.Store = scriptedBulkStore{f.store, func(_ context.Context, emit func([]storeapi.RowResult) error) error {
		_ = emit([]storeapi.RowResult{{RowIndex: 2}})
		return context.DeadlineExceeded
	}}
	response := f.startServer().sendRequest("POST", "/v1/bulk-sends", bulkJSON, headers{"Accept": contentTypeJSON})
	require.Equal(t, contentTypeJSON, response.header.Get("Content-Type"))
	var rows []struct {
		Row   int
		Error *problemDocument
	}
	require.NoError(t, json.Unmarshal([]byte(response.body), &rows))
	require.Len(t, rows, 3)
	require.Nil(t, rows[0].Error)
	require.True(t, rows[2].Error.Retryable)
}
