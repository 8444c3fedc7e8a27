package admission

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestTenantThatFloodsEveryClassLeavesMemoryForAnother(t *testing.T) {
	const capacity, floodRequestSize, bulkSendSize = 512 << 20, 64 << 10, 128 << 20
	budget := NewBudget(capacity, CauseMemory, "bytes")
	for _, class := range []Class{ClassBulk, ClassTransfer, ClassDownload, ClassLargeDownload, ClassCreate, ClassUpload, ClassStep} {
		var err error
		for err == nil {
			err = budget.ReserveAmount(Account{ids.NewTenant("flood"), class}, floodRequestSize)
		}
	}
	require.NoError(t, budget.ReserveAmount(Account{ids.NewTenant("other"), ClassBulk}, bulkSendSize), "the other tenant is refused")
}

func TestSlowClassesLeaveTheirTenantMemoryForStepsAndReplicas(t *testing.T) {
	budget, tenant := NewBudget(512<<20, CauseMemory, "bytes"), ids.NewTenant("flood")
	for _, class := range []Class{ClassBulk, ClassTransfer, ClassLargeDownload, ClassReplica} {
		require.NoError(t, budget.ReserveAmount(Account{tenant, class}, 1<<20))
		for err := error(nil); err == nil; {
			err = budget.ReserveAmount(Account{tenant, class}, 1<<20)
		}
	}
	for _, class := range []Class{ClassStep, ClassUpload, ClassDownload, ClassCreate} {
		require.NoError(t, budget.ReserveAmount(Account{tenant, class}, 2<<20))
	}
}

func TestBackgroundShareWaitsAndIsCharged(t *testing.T) {
	budget := NewBudget(400, CauseMemory, "bytes")
	share := budget.NewBackgroundShare()
	release, err := share.WaitForAmount(t.Context(), 1000)
	require.NoError(t, err)
	require.EqualValues(t, 100, budget.used)
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	_, err = share.WaitForAmount(ctx, 1)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	release()
	require.Zero(t, budget.used)
}

func TestSlowTransfersLeaveRoomForManySigners(t *testing.T) {
	const signerCount, uploadSize = 60, 400 << 10
	budget, tenant := NewBudget(512<<20, CauseMemory, "bytes"), ids.NewTenant("flood")
	require.NoError(t, budget.ReserveAmount(Account{tenant, ClassReplica}, 100<<20))
	for _, class := range []Class{ClassLargeDownload, ClassTransfer, ClassBulk} {
		for err := error(nil); err == nil; {
			err = budget.ReserveAmount(Account{tenant, class}, 1<<20)
		}
	}
	for range signerCount {
		require.NoError(t, budget.ReserveAmount(Account{tenant, ClassUpload}, uploadSize))
	}
}
