package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/test/knownbug"
)

func TestTenantThatFloodsEveryClassLeavesMemoryForAnother(t *testing.T) {
	knownbug.ExpectFailure(t, "GS4", "the other tenant is refused")
	const capacity, floodRequestSize, bulkSendSize = 1 << 30, 1 << 20, 16 << 20
	budget := NewBudget(capacity, CauseMemory, "bytes")
	for _, class := range []Class{ClassBulk, ClassTransfer, ClassCreate, ClassUpload, ClassStep} {
		var err error
		for err == nil {
			err = budget.ReserveAmount(Account{ids.NewTenant("flood"), class}, floodRequestSize)
		}
	}
	require.NoError(t, budget.ReserveAmount(Account{ids.NewTenant("other"), ClassBulk}, bulkSendSize), "the other tenant is refused")
}
