package pacing

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharedWindowIsGrantedInTurn(t *testing.T) {
	window := NewSharedWindow(100)
	var users []*WindowUser
	var wokenIndexes []int
	for index := range 3 {
		users = append(users, window.NewUser(func() { wokenIndexes = append(wokenIndexes, index) }))
	}
	require.Equal(t, 100, users[0].ReserveFreeCost())
	users[0].SetCost(500)
	require.Zero(t, users[1].ReserveFreeCost())
	require.Zero(t, users[2].ReserveFreeCost())
	users[0].SetCost(0)
	require.Zero(t, users[0].ReserveFreeCost(), "a user must queue behind the others")
	users[1].SetCost(0) // It leaves the queue.
	require.Equal(t, 100, users[2].ReserveFreeCost())
	users[2].SetCost(30)
	require.Equal(t, 70, users[0].ReserveFreeCost())
	require.Equal(t, []int{1, 2, 0}, wokenIndexes)
}
