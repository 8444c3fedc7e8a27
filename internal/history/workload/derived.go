package workload

import (
	"serafin.example/store/client"
	"serafin.example/store/internal/history"
)

const (
	// An original is large enough for a base. A few signatures often exceed it, which ends a series of derived copies.
	minOriginalSize  = 16 << 10
	maxSignatureSize = 16 << 10
)

// drawSignedVersion appends bytes to base. The result is sent whole or as only those bytes.
func (t *task) drawSignedVersion(base history.File) history.File {
	signed := base.AppendBytes(16 + t.random.IntN(maxSignatureSize))
	if t.drawChance(60) {
		return signed.OmitBase(base)
	}
	return signed
}

// signDocument has three parties sign, at any site, the latest version of one document or, as parallel signers do, the original.
func (t *task) signDocument() {
	tenant, create := t.pickTenant(), t.newCreate(NewParties(3))
	original := history.NewFile(minOriginalSize + create.Files[0].Size)
	create.Files[0] = original
	target := t.sendCreate(tenant, t.pickSite(), create)
	if target == nil {
		return
	}
	version := original
	for _, party := range create.Parties {
		if t.drawChance(15) {
			version = original
		}
		version = t.drawSignedVersion(version)
		request := t.recorder.NewRequest(client.StepSign)
		request.PartyID, request.Files, request.IsMultipart = party.ID, []history.File{version}, true
		t.sendAction(target, t.pickSite(), request)
	}
	appendItem(t.pool, &t.pool.files, tenantFile{tenant, version})
}

// uploadDerivedFile extends an earlier file, which may be collected at that moment.
func (t *task) uploadDerivedFile() {
	if base, isFound := pickSkewed(t.pool, t.random, &t.pool.files); isFound {
		t.sendUpload(tenantFile{base.tenant, t.drawSignedVersion(base.File)})
	}
}
