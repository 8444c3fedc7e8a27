package checker

import (
	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

func (b *builder) newImport() *history.Request {
	request := b.newRequest(client.StepCreate, "")
	request.Type, request.ImportStatus = client.StepImport, client.StatusDeclined
	return request
}

func (b *builder) importEnvelope(site, id string, request *history.Request) *operation {
	imported := b.applyWrite(site, id, request)
	imported.Result.Status, imported.Durability = request.ImportStatus, client.SingleSite
	return imported
}

var plantedImportBugs = []historyCase{
	{"one import at both sites of a cut", func(b *builder, _ *operation) {
		b.runDuringFault(linkCut, func() {
			request := b.newImport()
			b.now += settleTime
			b.importEnvelope("a", "second", request)
			b.importEnvelope("b", "third", request)
		})
	}},
}

func refuseImportInCut(b *builder, _ *operation) {
	b.runDuringFault(linkCut, func() {
		refused := setError(b.importEnvelope("b", "second", b.newImport()), client.CodeUnavailable)
		refused.IsNotApplied = true
	})
}
