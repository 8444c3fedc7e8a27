package node

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/service"
)

// aloneStore calls onQuery, and then reports that the peer site has not answered.
type aloneStore struct {
	service.Store
	onQuery func()
}

func (s aloneStore) GetStatus(context.Context) (service.Status, error) {
	s.onQuery()
	return service.Status{State: service.Alone}, nil
}

func TestNodeThatIsRemovedDuringAQueryReportsNoStatus(t *testing.T) {
	isRemoved := false
	store := memberStore{Store: aloneStore{onQuery: func() {}}, isRemoved: func(ids.NodeID) bool { return isRemoved }}
	status, err := store.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, service.Alone, status.State)

	store.Store = aloneStore{onQuery: func() { isRemoved = true }}
	_, err = store.GetStatus(t.Context())
	require.True(t, problem.HasCode(err, problem.Unavailable))
}
