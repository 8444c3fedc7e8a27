package workload

import (
	"serafin.example/store/internal/dev/history"
)

// voidBulkSend voids a new bulk send from one site while a party of one row acts from the other, and then reads that row.
func (t *task) voidBulkSend() {
	file, isFound := pickSkewed(t.pool, t.random, &t.pool.files)
	if !isFound {
		return
	}
	row := pickUniform(t.random, t.sendRows(file, 1+t.random.IntN(maxBulkRows), t.drawParties()))
	if row.Result == nil {
		return
	}
	target, voidSite := t.pool.addEnvelope(row), t.pickSite()
	t.runAtBothSites(func(racer *task, site string) {
		if racer.sleepRandomly(maxRaceOffset); site != voidSite {
			racer.sendAction(target, site, racer.drawAction(target, 10))
			return
		}
		for void := t.recorder.NewBulkVoid(row.BulkSendID); ; {
			operation := racer.retryAttempts(file.tenant, site, func(receiver history.Target) *history.Operation {
				return t.recorder.SendBulkVoid(t.ctx, receiver, void)
			})
			if void.Cursor = operation.BulkVoid.Answer.NextCursor; void.Cursor == "" || t.retryContext.Err() != nil {
				return
			}
		}
	})
	t.readRecord(target, t.pickSite(), 0)
}
