package workload

import (
	"serafin.example/store/internal/dev/history"
)

func (t *task) readRecord(known *envelope, site string, minVersion int) *history.Operation {
	read := t.recorder.ReadEnvelope(t.ctx, t.recorder.PickTarget(known.tenant, site), known.id, minVersion)
	t.pool.updateEnvelope(known, read)
	return read
}

// downloadListedFile often downloads a file of a record, mostly the newest, at the site that returned the record.
func (t *task) downloadListedFile(read *history.Operation) {
	if read.Result == nil || t.drawChance(50) {
		return
	}
	hashes := t.recorder.ListFileHashes(read)
	if t.drawChance(70) {
		hashes = hashes[len(hashes)-1:]
	}
	t.recorder.DownloadFile(t.ctx, t.recorder.PickTarget(read.Tenant, read.Site), pickUniform(t.random, hashes), read.Start)
}

// checkFreshness often reads at the other site right after an answer, which is when a stale read is most likely.
func (t *task) checkFreshness(known *envelope, answered *history.Operation) {
	if !answered.IsRetryable() && t.drawChance(40) {
		t.downloadListedFile(t.readRecord(known, history.GetPeerSite(answered.Site), 0))
	} else if answered.Result != nil && t.drawChance(20) {
		t.readSessionRecord(known, answered.Result.Version)
	}
}

// readSessionRecord may follow its read with a default read, which must not be older.
func (t *task) readSessionRecord(known *envelope, seenVersion int) {
	minVersion := pickUniform(t.random, []int{1, seenVersion, seenVersion})
	read := t.recorder.ReadSessionEnvelope(t.ctx, t.recorder.PickTarget(known.tenant, t.pickSite()), known.id, minVersion)
	t.pool.updateEnvelope(known, read)
	t.checkFreshness(known, read)
	t.downloadListedFile(read)
}

func (t *task) readEnvelope() {
	known, isFound := pickSkewed(t.pool, t.random, pickUniform(t.random, []*[]*envelope{&t.pool.all, &t.pool.all, &t.pool.hot}))
	if !isFound {
		return
	}
	var minVersion int
	if t.drawChance(10) {
		minVersion, _ = t.pool.getProgress(known)
		minVersion += t.random.IntN(2)
	}
	read := t.readRecord(known, t.pickSite(), minVersion)
	t.checkFreshness(known, read)
	t.downloadListedFile(read)
}

func (t *task) downloadFile() {
	if file, isFound := pickSkewed(t.pool, t.random, &t.pool.files); isFound {
		t.recorder.DownloadSuffix(t.ctx, t.recorder.PickTarget(file.tenant, t.pickSite()), file.File, t.random.IntN(file.Size))
	}
}

func (t *task) downloadThroughLink() {
	if file, isFound := pickSkewed(t.pool, t.random, &t.pool.files); isFound {
		issuer, target := t.recorder.PickTarget(file.tenant, t.pickSite()), t.recorder.PickTarget(file.tenant, t.pickSite())
		t.recorder.DownloadThroughLink(t.ctx, issuer, target, file.File, t.random.IntN(file.Size))
	}
}

// probeAbsentData asks for an envelope and a file as an arbitrary tenant, and references a file that was never uploaded.
func (t *task) probeAbsentData() {
	target := t.recorder.PickTarget(pickUniform(t.random, t.recorder.ListTenants()), t.pickSite())
	if known, isFound := pickSkewed(t.pool, t.random, &t.pool.all); isFound {
		t.recorder.ReadEnvelope(t.ctx, target, known.id, 0)
	}
	if file, isFound := pickSkewed(t.pool, t.random, &t.pool.files); isFound {
		t.recorder.DownloadFile(t.ctx, target, file.Hash, 0)
	}
	request := t.newCreate(t.drawParties())
	request.IsMultipart = false
	t.recorder.SendWrite(t.ctx, target, "", request)
}
