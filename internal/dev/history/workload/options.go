package workload

import (
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// An envelope expires from maxOverdueTime before its creation to maxLifetime after it, while tasks act on it.
const maxOverdueTime, maxLifetime = 100 * time.Millisecond, 3 * time.Second

// createExpiringEnvelope also sends an action that races with the expiry.
func (t *task) createExpiringEnvelope() {
	request := t.newCreate(t.drawParties())
	lifetime := time.Duration(t.random.Int64N(int64(maxOverdueTime+maxLifetime))) - maxOverdueTime
	request.ExpiresAt = time.Now().Add(lifetime).UTC().Truncate(time.Microsecond)
	created := t.sendCreate(t.pickTenant(), t.pickSite(), request)
	lead := time.Duration(t.random.Int64N(int64(maxOverdueTime)))
	if created != nil && history.Sleep(t.retryContext, time.Until(request.ExpiresAt)-lead) {
		t.sendAction(created, t.pickSite(), t.drawAction(created, 25))
	}
}

// sealManually has the only signer sign, and then lets a sealer or a void at each site race.
func (t *task) sealManually() {
	request := t.newCreate(NewParties(1))
	request.SealMode = client.SealManual
	created := t.sendCreate(t.pickTenant(), t.pickSite(), request)
	if created == nil {
		return
	}
	t.sendAction(created, t.pickSite(), t.drawAction(created, 10))
	t.runAtBothSites(func(siteTask *task, site string) {
		if siteTask.drawChance(25) {
			siteTask.sendAction(created, site, t.recorder.NewRequest(client.StepVoid))
			return
		}
		seal := t.recorder.NewRequest(client.StepSeal)
		seal.Files, seal.IsMultipart = []history.File{siteTask.drawFile()}, true
		siteTask.sendAction(created, site, seal)
	})
}

func (t *task) reassignParty() {
	target, isFound := pickSkewed(t.pool, t.random, &t.pool.open)
	if !isFound {
		return
	}
	request := t.recorder.NewRequest(client.StepReassign)
	request.PartyID, request.Email = pickUniform(t.random, target.parties).ID, request.ID+emailDomain
	t.sendAction(target, t.pickSite(), request)
	t.readList(target.tenant, client.ListQuery{PartyEmail: pickUniform(t.random, []string{request.Email, target.parties[0].Email})})
}
