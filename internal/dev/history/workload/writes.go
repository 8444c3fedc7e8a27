package workload

import (
	"fmt"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

const (
	// A hot envelope has hotPartyCount parallel signers, and is voided at maxVersion at the latest.
	hotPartyCount = 12
	maxVersion    = 60
	emailDomain   = "@example.com"
	// Files over 1 MiB are stored in several chunks, and cross the link before their step.
	maxSmallFileSize, minLargeFileSize = 8 << 10, 1<<20 + 1
	filesPerLargeFile                  = 300
	// A medium file has up to maxSmallFileSize << maxMediumSizeShift bytes, which is 1 MiB.
	filesPerMediumFile, maxMediumSizeShift = 8, 7
)

// NewParties returns count parallel signers with the ids p1, p2 and so on.
func NewParties(count int) []client.Party {
	parties := make([]client.Party, count)
	for index := range parties {
		id := fmt.Sprintf("p%d", index+1)
		parties[index] = client.Party{ID: id, Name: "Party " + id, Email: id + emailDomain, Role: client.RoleSigner, Order: 1}
	}
	return parties
}

// drawParties returns up to four parties in ascending order, the first of which is a signer.
func (t *task) drawParties() []client.Party {
	parties := NewParties(1 + t.random.IntN(4))
	for index := 1; index < len(parties); index++ {
		parties[index].Order = parties[index-1].Order + t.random.IntN(2)
		parties[index].Role = pickUniform(t.random, []client.Role{client.RoleSigner, client.RoleSigner, client.RoleApprover, client.RoleCC})
	}
	return parties
}

// drawFile returns at least 16 bytes, so that no two files have the same content.
func (t *task) drawFile() history.File {
	size := 16 + t.random.IntN(maxSmallFileSize)
	if t.random.IntN(filesPerLargeFile) == 0 {
		size += minLargeFileSize
	} else if t.isExtended && t.random.IntN(filesPerMediumFile*t.costDivisor) == 0 {
		// Each doubling is equally likely, so every size limit of the server has files on both sides.
		minSize := maxSmallFileSize << t.random.IntN(maxMediumSizeShift)
		size = minSize + 1 + t.random.IntN(minSize)
	}
	return history.NewFile(size)
}

// drawSignedFile extends a document that is not small, so that only the appended bytes cross the link.
func (t *task) drawSignedFile(target *envelope) history.File {
	if t.isExtended && len(target.documents) > 0 && target.documents[0].Size > 2*maxSmallFileSize {
		return target.documents[0].AppendBytes(int(t.pool.extensionCount.Add(1)))
	}
	return t.drawFile()
}

func (t *task) newCreate(parties []client.Party) *history.Request {
	request := t.recorder.NewRequest(client.StepCreate)
	request.Parties, request.Files, request.IsMultipart = parties, []history.File{t.drawFile()}, true
	request.ReportsAttempts, request.IncludesRecord = reportsAttempts(request), t.drawChance(25)
	if t.isExtended {
		// An inbox is then small enough to be listed whole.
		parties[0].Email = request.ID + emailDomain
	}
	return request
}

// reportsAttempts selects half of the creates. The others stand for callers that keep no state between attempts.
func reportsAttempts(request *history.Request) bool { return request.Key[len(request.Key)-1]%2 == 0 }

func (t *task) sendWrite(sent write, site string) *history.Operation {
	return t.retryAttempts(sent.tenant, site, func(target history.Target) *history.Operation {
		return t.recorder.SendWrite(t.ctx, target, sent.envelopeID, sent.request)
	})
}

// sendCreate returns nil unless the create was acknowledged.
func (t *task) sendCreate(tenant, site string, request *history.Request) *envelope {
	sent := write{tenant: tenant, request: request}
	appendItem(t.pool, &t.pool.writes, sent)
	operation := t.sendWrite(sent, site)
	if operation.Result == nil {
		return nil
	}
	created := t.pool.addEnvelope(operation)
	if operation.IsImport() {
		t.pool.updateEnvelope(created, operation)
	}
	t.checkFreshness(created, operation)
	if t.drawChance(20) {
		appendItem(t.pool, &t.pool.files, tenantFile{tenant, request.Files[0]})
	}
	return created
}

func (t *task) createEnvelope() {
	t.sendCreate(t.pickTenant(), t.pickSite(), t.newCreate(t.drawParties()))
}

// createFromSharedFile references a file by hash. An old file may be collected at that moment.
func (t *task) createFromSharedFile() {
	if file, isFound := pickSkewed(t.pool, t.random, &t.pool.files); isFound {
		request := t.recorder.NewRequest(client.StepCreate)
		request.Parties, request.Files = t.drawParties(), []history.File{file.File}
		t.sendCreate(file.tenant, t.pickSite(), request)
	}
}

func (t *task) raceCreates() {
	tenant, request := t.pickTenant(), t.newCreate(t.drawParties())
	t.runAtBothSites(func(siteTask *task, site string) { siteTask.sendCreate(tenant, site, request) })
}

// drawAction returns an action that is usually valid as far as the clients know.
func (t *task) drawAction(target *envelope, viewPercent int) *history.Request {
	version, party := t.pool.getProgress(target)
	if t.drawChance(25) {
		party = pickUniform(t.random, target.parties)
	}
	request := t.recorder.NewRequest(client.StepSign)
	request.PartyID, request.IncludesRecord = party.ID, t.drawChance(25)
	switch {
	case version >= maxVersion || t.drawChance(1):
		request.Type, request.PartyID = client.StepVoid, ""
	case t.drawChance(viewPercent):
		request.Type = client.StepView
	case t.drawChance(3):
		request.Type = client.StepDecline
	case party.Role == client.RoleApprover:
		request.Type = client.StepApprove
	case t.drawChance(70):
		request.Files, request.IsMultipart = []history.File{t.drawSignedFile(target)}, true
	default:
		if file, isFound := pickSkewed(t.pool, t.random, &t.pool.files); isFound && file.tenant == target.tenant {
			request.Files = []history.File{file.File}
		}
	}
	if t.drawChance(20) {
		request.ExpectedVersion = version
	}
	return request
}

func (t *task) sendAction(target *envelope, site string, request *history.Request) *history.Operation {
	sent := write{target.tenant, target.id, request}
	appendItem(t.pool, &t.pool.writes, sent)
	operation := t.sendWrite(sent, site)
	t.pool.updateEnvelope(target, operation)
	t.checkFreshness(target, operation)
	return operation
}

func (t *task) advanceEnvelope() {
	if target, isFound := pickSkewed(t.pool, t.random, &t.pool.open); isFound {
		t.sendAction(target, t.pickSite(), t.drawAction(target, 25))
	}
}

func (t *task) actOnHotEnvelope() {
	target, isFound := pickSkewed(t.pool, t.random, &t.pool.hot)
	if !isFound || t.drawChance(2) {
		t.sendCreate(t.pickTenant(), t.pickSite(), t.newCreate(NewParties(hotPartyCount)))
		return
	}
	t.sendAction(target, t.pickSite(), t.drawAction(target, 75))
}

// raceActions sends one action to both sites at once, under one idempotency key or under two.
func (t *task) raceActions() {
	target, isFound := pickSkewed(t.pool, t.random, &t.pool.open)
	if !isFound {
		return
	}
	first := t.drawAction(target, 10)
	second := *first
	if t.drawChance(60) {
		second.ID, second.Key = t.recorder.NewID(), t.recorder.NewID()
	}
	requests := map[string]*history.Request{history.Sites[0]: first, history.Sites[1]: &second}
	t.runAtBothSites(func(siteTask *task, site string) { siteTask.sendAction(target, site, requests[site]) })
}

// repeatWrite sends an earlier request again, or another request under its idempotency key.
func (t *task) repeatWrite() {
	repeated, isFound := pickSkewed(t.pool, t.random, &t.pool.writes)
	if !isFound {
		return
	}
	if t.drawChance(20) {
		repeated.request = new(*repeated.request)
		repeated.request.ID = t.recorder.NewRequest(repeated.request.Type).ID
	}
	t.sendWrite(repeated, t.pickSite())
}

// purgeEnvelope reads the envelope first, so that the history holds its steps. A few purges hit an open envelope.
func (t *task) purgeEnvelope() {
	candidates := &t.pool.terminal
	if t.drawChance(10) {
		candidates = &t.pool.open
	}
	target, isFound := pickSkewed(t.pool, t.random, candidates)
	if !isFound {
		return
	}
	t.readRecord(target, t.pickSite(), 0)
	operation := t.sendPurge(target)
	t.readRecord(target, history.GetPeerSite(operation.Site), 0)
	t.readSessionRecord(target, 1)
}

func (t *task) sendPurge(target *envelope) *history.Operation {
	return t.retryAttempts(target.tenant, t.pickSite(), func(receiver history.Target) *history.Operation {
		return t.recorder.PurgeEnvelope(t.ctx, receiver, target.id)
	})
}

// uploadFile uploads a new file or renews an old one, and then downloads it at the other site.
func (t *task) uploadFile() {
	file, isFound := pickSkewed(t.pool, t.random, &t.pool.files)
	if !isFound || t.drawChance(60) {
		file = tenantFile{t.pickTenant(), t.drawFile()}
	}
	operation := t.retryAttempts(file.tenant, t.pickSite(), func(target history.Target) *history.Operation {
		return t.recorder.UploadFile(t.ctx, target, file.File)
	})
	appendItem(t.pool, &t.pool.files, file)
	t.recorder.DownloadFile(t.ctx, t.recorder.PickTarget(file.tenant, history.GetPeerSite(operation.Site)), file.Hash, 0)
}
