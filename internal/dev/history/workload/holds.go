package workload

import (
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

const (
	// maxRaceOffset is a few round trips between the sites.
	maxRaceOffset = 120 * time.Millisecond
	// A tenant has a hold for up to maxTenantHoldDuration, and then none for up to three times that.
	maxTenantHoldDuration = time.Second
)

var holdNames = []string{"first", "second"}

var holdTaskMix = []taskType{
	{8, (*task).raceHoldWithPurge},
	{6, (*task).changeHolds},
}

func (t *task) sleepRandomly(maxDuration time.Duration) bool {
	return history.Sleep(t.retryContext, time.Duration(t.random.Int64N(int64(maxDuration))))
}

// raceHoldWithPurge ends a new envelope, and then sends a hold and a purge at about the same time, each to a random site.
func (t *task) raceHoldWithPurge() {
	target := t.sendCreate(t.pickTenant(), t.pickSite(), t.newCreate(NewParties(1)))
	if target == nil {
		return
	}
	t.sendAction(target, t.pickSite(), t.recorder.NewRequest(client.StepVoid))
	t.readRecord(target, t.pickSite(), 0)
	appendItem(t.pool, &t.pool.held, target)
	t.runAtBothSites(func(racer *task, site string) {
		if racer.sleepRandomly(maxRaceOffset); site == history.Sites[0] {
			racer.placeHold(target)
		} else {
			racer.sendPurge(target)
		}
		racer.listHolds(target)
	})
}

// changeHolds places or releases a hold, often while another task does, and then tries a purge.
func (t *task) changeHolds() {
	target, isFound := pickSkewed(t.pool, t.random, &t.pool.held)
	if !isFound {
		return
	}
	if t.drawChance(40) {
		t.placeHold(target)
	} else {
		t.releaseHold(target)
	}
	if t.listHolds(target); t.drawChance(50) {
		t.sendPurge(target)
	}
}

func (t *task) listHolds(target *envelope) *history.Operation {
	return t.recorder.ListHolds(t.ctx, t.recorder.PickTarget(target.tenant, t.pickSite()), target.id)
}

func (t *task) placeHold(target *envelope) {
	name := pickUniform(t.random, holdNames)
	t.retryAttempts(target.tenant, t.pickSite(), func(receiver history.Target) *history.Operation {
		return t.recorder.PlaceHold(t.ctx, receiver, target.id, name)
	})
}

func (t *task) releaseHold(target *envelope) {
	name, condition := pickUniform(t.random, holdNames), t.listHolds(target)
	if !condition.IsSuccess() || t.drawChance(30) {
		condition = nil
	}
	t.retryAttempts(target.tenant, t.pickSite(), func(receiver history.Target) *history.Operation {
		return t.recorder.ReleaseHold(t.ctx, receiver, target.id, name, condition)
	})
}

// cycleTenantHolds places and releases holds on random tenants until the workload ends.
func (t *task) cycleTenantHolds() {
	for t.sleepRandomly(3 * maxTenantHoldDuration) {
		tenant, name := t.pickTenant(), t.recorder.NewID()
		t.recorder.PlaceHold(t.ctx, t.recorder.PickTarget(tenant, t.pickSite()), "", name)
		for isPending := true; isPending; {
			isRunning := t.sleepRandomly(maxTenantHoldDuration)
			isPending = t.recorder.ReleaseHold(t.ctx, t.recorder.PickTarget(tenant, t.pickSite()), "", name, nil).IsRetryable() && isRunning
		}
	}
}
