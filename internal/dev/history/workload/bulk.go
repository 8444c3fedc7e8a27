package workload

import (
	"slices"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

const (
	maxBulkRows = 12
	// A large bulk send is still streaming when a fault begins.
	maxLargeBulkRows = 1500
	maxLargeBulkGap  = 30 * time.Second
)

func (t *task) sendBulk() {
	if file, isFound := pickSkewed(t.pool, t.random, &t.pool.files); isFound {
		t.addRows(t.sendRows(file, 1+t.random.IntN(maxBulkRows), t.drawParties()))
	}
}

// reuseBulkKey sends two bulk sends with one key and different rows, whatever the outcome of the first.
func (t *task) reuseBulkKey() {
	file, isFound := pickSkewed(t.pool, t.random, &t.pool.files)
	if !isFound {
		return
	}
	original := t.sendRows(file, 1+t.random.IntN(maxBulkRows), t.drawParties())
	rows := t.recorder.NewBulkRows(len(original), t.drawParties(), []history.File{file.File})
	for _, row := range rows {
		row.Key = original[0].Request.Key
	}
	t.recorder.SendBulk(t.ctx, t.recorder.PickTarget(file.tenant, t.pickSite()), rows)
}

// sendLargeBulks runs until the workload ends. Other tasks act on only a few of the rows.
func (t *task) sendLargeBulks() {
	for history.Sleep(t.retryContext, time.Duration(t.random.Int64N(int64(maxLargeBulkGap)))) {
		if file, isFound := pickSkewed(t.pool, t.random, &t.pool.files); isFound {
			rows := t.sendRows(file, maxBulkRows+t.random.IntN(maxLargeBulkRows/t.costDivisor), t.drawParties())
			t.addRows(rows[:maxBulkRows])
		}
	}
}

// sendRows sends one bulk send, sometimes again at the other site, and returns the rows of the last attempt.
func (t *task) sendRows(file tenantFile, rowCount int, parties []client.Party) (operations []*history.Operation) {
	rows := t.recorder.NewBulkRows(rowCount, parties, []history.File{file.File})
	rows[0].ReportsAttempts = reportsAttempts(rows[0])
	attempt := func(target history.Target) *history.Operation {
		operations = t.recorder.SendBulk(t.ctx, target, rows)
		return operations[max(slices.IndexFunc(operations, (*history.Operation).IsRetryable), 0)]
	}
	if last := t.retryAttempts(file.tenant, t.pickSite(), attempt); t.drawChance(30) {
		t.retryAttempts(file.tenant, history.GetPeerSite(last.Site), attempt)
	}
	return operations
}

func (t *task) addRows(operations []*history.Operation) {
	for _, operation := range operations {
		if operation.Result != nil {
			t.pool.addEnvelope(operation)
		}
	}
}
