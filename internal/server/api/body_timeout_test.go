package api

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
)

// lateReadingStore runs intercept before it reads a part.
type lateReadingStore struct{ *fakeStore }

func (s lateReadingStore) StageFile(ctx context.Context, tenant ids.Tenant, target storeapi.StageTarget, file storeapi.FileContent) (storeapi.StagedFile, error) {
	if err := s.intercept(ctx); err != nil {
		return storeapi.StagedFile{}, err
	}
	undelayed := &fakeStore{files: map[ids.FileKey][]byte{}}
	return undelayed.StageFile(ctx, tenant, target, file)
}

func TestLateReadOfSmallBodyDoesNotRestartTimeout(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, f *fixture) {
		f.options.Store = lateReadingStore{f.store}
		f.store.intercept = func(ctx context.Context) error { return clock.Sleep(ctx, shortTimeout-shortPause) }
		content := strings.Repeat("x", 100<<10)
		body := encodeMultipart(testPart{"request", newCreateJSON(computeHash(content))}, testPart{content: content})
		failure := f.startPipeServer().sendRequest("POST", "/v1/envelopes", body, multipartHeaders).requireProblem(503, problem.Unavailable)
		require.Equal(t, problem.ReasonTimeout, failure.Reason)
	})
}
