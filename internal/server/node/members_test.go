package node

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
)

// aloneStore calls onQuery, and then reports that the peer site has not answered.
type aloneStore struct {
	storeapi.Store
	onQuery func()
}

func (s aloneStore) GetStatus(context.Context) (storeapi.Status, error) {
	s.onQuery()
	return storeapi.Status{State: storeapi.Alone}, nil
}

func TestNodeThatIsRemovedDuringAQueryReportsNoStatus(t *testing.T) {
	isRemoved := false
	store := memberStore{Store: aloneStore{onQuery: func() {}}, isRemoved: func(ids.NodeID) bool { return isRemoved }}
	status, err := store.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, storeapi.Alone, status.State)

	store.Store = aloneStore{onQuery: func() { isRemoved = true }}
	_, err = store.GetStatus(t.Context())
	require.True(t, problem.HasCode(err, problem.Unavailable))
}
