package api

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
)

func TestInvalidHeadersOfARepeatAreRefused(t *testing.T) {
	f := newFixture(t).startServer()
	for name, values := range map[string][]string{
		rowsHeaderName:      {"3", "0-3", "-1", "1-", "2-1", "1,0", "0-1,1", "0,,1", "+1", "first"},
		otherSiteHeaderName: {"a", "1"},
	} {
		for _, value := range values {
			response := f.sendRequest("POST", "/v1/bulk-sends", bulkJSON, headers{name: value})
			require.Contains(t, response.requireProblem(http.StatusBadRequest, problem.InvalidRequest).Detail, name)
		}
	}
}

func TestFailedBulkSendAnswersOnlyForSelectedRows(t *testing.T) {
	failure := problem.Unavailablef(problem.ReasonFenced, "planted")
	for _, finalErr := range []*problem.Error{failure, failure.WithNotApplied()} {
		f := newFixture(t)
		f.options.Store = scriptedBulkStore{f.store, func(_ context.Context, emit func([]storeapi.RowResult) error) error {
			_ = emit([]storeapi.RowResult{{RowIndex: 2}})
			return finalErr
		}}
		lines := f.startServer().sendRequest("POST", "/v1/bulk-sends", bulkJSON, headers{rowsHeaderName: "1-1, 2"}).decodeLines()
		require.Len(t, lines, 2)
		require.Equal(t, 1, lines[1].Row)
		require.Equal(t, finalErr.IsNotApplied, lines[1].Error.IsNotApplied)
	}
}
