package api

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
)

// abandonCountingStore is also the Transfer of each file that it stages.
type abandonCountingStore struct {
	*fakeStore
	abandonedCount atomic.Int64
}

func (s *abandonCountingStore) Abandon() { s.abandonedCount.Add(1) }

func (s *abandonCountingStore) StageFile(ctx context.Context, tenant ids.Tenant, target storeapi.StageTarget, content storeapi.FileContent) (storeapi.StagedFile, error) {
	staged, err := s.fakeStore.StageFile(ctx, tenant, target, content)
	staged.Transfer = s
	return staged, err
}

func TestOnlyFailedMultipartBodyAbandonsStagedFiles(t *testing.T) {
	f := newFixture(t)
	store := &abandonCountingStore{fakeStore: f.store}
	f.options.Store = store
	f.startServer()
	request, file := testPart{"request", newCreateJSON(computeHash("new"))}, testPart{content: "new"}
	f.sendRequest("POST", "/v1/envelopes", encodeMultipart(request, file), multipartHeaders).requireStatus(201)
	require.Zero(t, store.abandonedCount.Load())
	f.sendRequest("POST", "/v1/envelopes", encodeMultipart(request, file, testPart{content: "unreferenced"}), multipartHeaders).requireStatus(400)
	require.EqualValues(t, 1, store.abandonedCount.Load())
}
