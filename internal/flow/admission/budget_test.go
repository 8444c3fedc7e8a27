package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestGreedyAccountsLeaveRoom(t *testing.T) {
	const capacity = 1000
	budget := NewBudget(capacity, CauseMemory, "bytes")
	var reserved []Account
	for tenant := range byte(3) {
		for _, class := range []Class{ClassDownload, ClassTransfer} {
			for account := (Account{ids.Tenant{tenant}, class}); budget.ReserveAmount(account, 1) == nil; {
				reserved = append(reserved, account)
			}
		}
	}
	signer := Account{ids.Tenant{0}, ClassStep}
	require.Error(t, budget.ReserveAmount(signer, int64(capacity-len(reserved)+1)))
	require.NoError(t, budget.ReserveAmount(signer, 1))
	for _, account := range append(reserved, signer) {
		budget.ReleaseAmount(account, 1)
	}
	require.Empty(t, budget.usedByAccount)
	require.NoError(t, budget.ReserveAmount(signer, capacity), "one request may take all of an unused budget")
}

func TestMemoryBudgetFollowsAvailableMemory(t *testing.T) {
	require.InDelta(t, 512<<20, computeMemoryBudget(computeHeapLimit(2<<30)), 8)
	require.EqualValues(t, MaxMemoryBudget, computeMemoryBudget(computeHeapLimit(64<<30)))
}
