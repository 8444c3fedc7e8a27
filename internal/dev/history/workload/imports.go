package workload

import (
	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

var importTaskMix = []taskType{{4, (*task).importEnvelope}, {2, (*task).resumeImport}, {1, (*task).raceImports}}

func (t *task) newImport() *history.Request {
	request := t.newCreate(t.drawParties())
	request.Type = client.StepImport
	request.ImportStatus = pickUniform(t.random, []client.EnvelopeStatus{client.StatusCompleted, client.StatusDeclined, client.StatusVoided, client.StatusExpired})
	return request
}

// importEnvelope sometimes follows the import with an action, which must be refused.
func (t *task) importEnvelope() {
	if imported := t.sendCreate(t.pickTenant(), t.pickSite(), t.newImport()); imported != nil && t.drawChance(20) {
		t.sendAction(imported, t.pickSite(), t.drawAction(imported, 25))
	}
}

// resumeImport sends an import to one site, and then to the other.
func (t *task) resumeImport() {
	tenant, site, request := t.pickTenant(), t.pickSite(), t.newImport()
	t.recorder.SendWrite(t.ctx, t.recorder.PickTarget(tenant, site), "", request)
	t.sendCreate(tenant, history.GetPeerSite(site), request)
}

func (t *task) raceImports() {
	tenant, request := t.pickTenant(), t.newImport()
	t.runAtBothSites(func(siteTask *task, site string) { siteTask.sendCreate(tenant, site, request) })
}
