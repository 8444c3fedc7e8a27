package blob

import (
	"context"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/flow/admission"
)

// maxAdmissionWait is the longest wait for a budget or a congested link, half of a request's timeout.
const maxAdmissionWait = 2 * time.Second

// reservation is an amount of a budget. The zero value holds nothing.
type reservation struct {
	budget  *admission.Budget
	account admission.Account
	amount  int64
}

// newDownloadReservation covers one chunk of file. Large files have their own class, so that slow downloads
// of them leave room for their tenant's small ones.
func newDownloadReservation(memory *admission.Budget, file ids.FileInfo) reservation {
	account := admission.Account{Tenant: file.Key.GetTenant(), Class: admission.ClassDownload}
	if file.Size > pack.ChunkSize {
		account.Class = admission.ClassLargeDownload
	}
	return reservation{memory, account, int64(iobuffer.GetAllocationSize(int(min(file.Size, pack.ChunkSize))))}
}

func (r reservation) acquireAmount() error { return r.budget.ReserveAmount(r.account, r.amount) }

func (r reservation) releaseAmount() { r.budget.ReleaseAmount(r.account, r.amount) }

// waitForAmount repeats acquireAmount for up to maxAdmissionWait.
func (r reservation) waitForAmount(ctx context.Context) error {
	for startTime := time.Now(); ; {
		if err := r.acquireAmount(); err == nil || time.Since(startTime) > maxAdmissionWait {
			return err
		}
		if err := clock.Sleep(ctx, transfer.GetCheckDelay(startTime)); err != nil {
			return err
		}
	}
}
