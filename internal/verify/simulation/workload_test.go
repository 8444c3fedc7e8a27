package simulation

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/shard"
)

var tenant = ids.NewTenant("simulation")

var parties = []*envelope.Party{{Id: "first", Email: "1@x", Order: 1}, {Id: "second", Email: "2@x", Order: 2}}

// One in bulkRowInterval creates is a row of a bulk send.
const bulkRowInterval = 3

// write is a create or an action that a client can send again, to either site.
type write struct {
	key     ids.EnvelopeKey
	request *envelope.Request
	staged  []ids.FileInfo
	// isStagedDuringOutage means that staged was stored while the peer site was gone.
	isStagedDuringOutage bool
}

// workload generates the clients' requests.
type workload struct {
	*world
	requestCount int
	// keys holds each envelope that a client has tried to create.
	keys   []ids.EnvelopeKey
	writes []write
	files  []ids.FileInfo
}

func computeDigest(text string) []byte {
	digest := sha256.Sum256([]byte(text))
	return digest[:]
}

func (l *workload) startClients() {
	l.repeatTask(func() time.Duration { return l.drawInterval(l.profile.requestInterval) }, func() {
		if !l.isFaultPhase() {
			return
		}
		// Bursts put several operations into one command, one shipment or one forwarded call.
		for range drawElement(l.scheduler, 1, 1, 1, 1, 1, 1, 1, 4) {
			if target := l.drawSite(); !target.isSilent() {
				l.sendRandomRequest(target)
			}
		}
	})
}

func (l *workload) sendRandomRequest(target *site) {
	switch percent := l.random.IntN(100); {
	case percent < 10 || len(l.keys) == 0:
		l.sendCreate(target)
	case l.drawBool(l.profile.purgeRate):
		l.voidOrPurgeEnvelope(target, l.drawKey())
	case percent < 45:
		l.sendWithRetries(target, l.drawAction())
	case percent < 57:
		l.sendWithRetries(target, l.drawRepeat())
	case percent < 60:
		l.sendList(target)
	case percent < 92:
		l.sendOperation(target, shard.OperationKind_OPERATION_KIND_READ, l.drawKey())
	case percent < 97:
		l.sendOperation(target, shard.OperationKind_OPERATION_KIND_PURGE, l.drawKey())
	default:
		l.sendUpload(target)
	}
}

// voidOrPurgeEnvelope may also let the peer take over before the purge reaches it.
func (l *workload) voidOrPurgeEnvelope(target *site, key ids.EnvelopeKey) {
	stored := target.getView().envelopes[key]
	if !stored.steps.computeState().IsTerminal() {
		l.sendWrite(target, l.newWrite(key, &envelope.Request{Type: envelope.StepType_STEP_TYPE_VOID}, 0, false))
		return
	}
	if peer := target.getPeer(); !stored.hasPurge && key.GetOrigin() == target.id && !peer.isPeerGone && l.drawBool(0.3) {
		// The fault must follow the probe that precedes the append of a purge.
		l.schedule(l.drawDuration(linkDelay, 2*linkDelay), func() { l.injectFault(newWrongTakeover(), peer) })
	}
	l.sendOperation(target, shard.OperationKind_OPERATION_KIND_PURGE, key)
}

func (l *workload) drawKey() ids.EnvelopeKey {
	return drawRecent(l.scheduler, l.keys, drawElement(l.scheduler, 1, 1, 1, 10)*l.profile.activeEnvelopeCount)
}

func (l *workload) newFile() ids.FileInfo {
	hash := ids.Hash(computeDigest(fmt.Sprint("file ", len(l.files))))
	file := ids.FileInfo{Key: ids.NewFileKey(tenant, hash), Size: drawElement[int64](l.scheduler, 4<<10, 4<<10, 400<<10, 2<<20)}
	l.files = append(l.files, file)
	return file
}

// newWrite adds an idempotency key and fileCount files. With mayReuseFiles, some are earlier files,
// which the client uploads again or references by hash.
func (l *workload) newWrite(key ids.EnvelopeKey, request *envelope.Request, fileCount int, mayReuseFiles bool) write {
	added := write{key: key, request: request}
	request.IdempotencyKey = fmt.Sprint("key-", len(l.writes))
	request.RequestId, request.Fingerprint = computeDigest(request.IdempotencyKey)[:16], computeDigest("body " + request.IdempotencyKey)[:16]
	for range fileCount {
		var file ids.FileInfo
		isStaged := true
		if mayReuseFiles && len(l.files) > 0 && l.drawBool(0.35) {
			file, isStaged = drawRecent(l.scheduler, l.files, 20), l.drawBool(0.3)
		} else {
			file = l.newFile()
		}
		hash := file.Key.GetHash()
		request.Files = append(request.Files, &envelope.File{Name: "document.pdf", Sha256: hash[:], Size: file.Size})
		if isStaged {
			added.staged = append(added.staged, file)
		}
	}
	if l.drawBool(l.profile.largeStepRate) {
		for index := range 20 {
			request.Metadata = append(request.Metadata, &envelope.MetadataEntry{Key: fmt.Sprintf("%02d", index), Value: strings.Repeat("x", envelope.MaxMetadataLength)})
		}
	}
	l.writes = append(l.writes, added)
	return added
}

func (l *workload) newCreate(mayReuseFiles bool) write {
	key := ids.Issuer{}.IssueKey(ids.NewEnvelopeKey(tenant, ids.NewEnvelopeID(ids.SiteA, tenant, fmt.Sprint("key-", len(l.writes)), 0)), 0)
	request := &envelope.Request{Type: envelope.StepType_STEP_TYPE_CREATE, Title: "contract", Parties: parties}
	request.IsBulk = l.isFaultPhase() && len(l.writes)%bulkRowInterval == 0
	if l.isFaultPhase() && l.drawBool(l.profile.expiryRate) {
		request.ExpiresAtUnixMicro = clockOrigin.Add(l.now + l.drawDuration(100*time.Millisecond, 5*time.Second)).UnixMicro()
	}
	return l.newWrite(key, request, drawElement(l.scheduler, 1, 1, 2), mayReuseFiles)
}

func (l *workload) newView(key ids.EnvelopeKey) write {
	return l.newWrite(key, &envelope.Request{Type: envelope.StepType_STEP_TYPE_VIEW, PartyId: parties[0].Id}, l.random.IntN(2), false)
}

func (l *workload) drawAction() write {
	key := l.drawKey()
	request := &envelope.Request{Type: envelope.StepType_STEP_TYPE_VIEW, PartyId: drawElement(l.scheduler, parties...).Id}
	switch percent := l.random.IntN(100); {
	case percent < 30:
		request.Type = envelope.StepType_STEP_TYPE_SIGN
	case percent < 35:
		request.Type, request.PartyId = envelope.StepType_STEP_TYPE_VOID, ""
	}
	if l.drawBool(0.3) {
		request.ExpectedVersion = new(uint64(len(l.oracle.getEnvelope(key).steps) + l.random.IntN(2)))
	}
	return l.newWrite(key, request, l.random.IntN(2), true)
}

// drawRepeat returns an earlier write, sometimes with another body under the same key.
func (l *workload) drawRepeat() write {
	repeated := drawRecent(l.scheduler, l.writes, drawElement(l.scheduler, 3, 15, 100))
	if l.drawBool(0.1) {
		repeated.request = cloneMessage(repeated.request)
		repeated.request.Fingerprint = computeDigest(fmt.Sprint("other body ", l.requestCount))[:16]
		repeated.request.Metadata = []*envelope.MetadataEntry{{Key: "variant", Value: fmt.Sprint(l.requestCount)}}
	}
	return repeated
}

func (l *workload) newRequest(target *site, operation *shard.Operation) *request {
	l.requestCount++
	return &request{world: l.world, number: l.requestCount, site: target, stopCount: target.stopCount, operation: operation, startTime: l.now}
}

func (l *workload) sendOperation(target *site, kind shard.OperationKind, key ids.EnvelopeKey) *request {
	r := l.newRequest(target, &shard.Operation{Kind: kind, EnvelopeKey: key[:]})
	r.submitOperation()
	return r
}

func (l *workload) sendWrite(target *site, sent write) *request {
	key := sent.key
	if isCreate(sent.request) {
		key = key.WithOrigin(target.id)
		l.recordCreate(key)
		record := l.oracle.getCreateRecord(key)
		if record.firstSite == nil {
			record.firstSite, record.startTime = target, l.now
		}
		// A bulk row names the origin of row 0. Half of the other clients name the site of their first attempt.
		if sent.request.IsBulk {
			key = key.WithOrigin(ids.Site(sent.request.RequestId[0] % 2))
		} else if reportsAttempts(sent.request) {
			key = key.WithOrigin(record.firstSite.id)
		}
		l.recordCreate(key)
		record.isUnreported[target.id] = record.isUnreported[target.id] || key.GetOrigin() == target.id
	}
	r := l.newRequest(target, &shard.Operation{Kind: shard.OperationKind_OPERATION_KIND_WRITE, EnvelopeKey: key[:], Request: sent.request})
	r.operation.HasUnsentFiles = sent.isStagedDuringOutage
	r.prepareFiles(sent.staged)
	return r
}

func (l *workload) recordCreate(key ids.EnvelopeKey) {
	if record := l.oracle.getCreateRecord(key); record.firstRequestTimes[key.GetOrigin()] == 0 {
		record.firstRequestTimes[key.GetOrigin()], l.keys = l.now, append(l.keys, key)
	}
}

// sendWithRetries often repeats a write at the other site after a 503.
func (l *workload) sendWithRetries(target *site, sent write) {
	l.sendWrite(target, sent).done = func(result *shard.Result) {
		if problem.HasCode(result.GetError(), problem.Unavailable) && l.isFaultPhase() && !target.getPeer().isSilent() && l.drawBool(0.5) {
			l.sendWithRetries(target.getPeer(), sent)
		}
	}
}

func (l *workload) sendUpload(target *site) {
	file := l.newFile()
	target.files.uploadFile(file, target.files.epoch)
	if !target.isPeerGone {
		return
	}
	r := l.newRequest(target, &shard.Operation{
		Kind: shard.OperationKind_OPERATION_KIND_RECORD_UPLOAD, StagedFiles: []*shard.FileReference{shard.NewFileReference(file, true)},
	})
	r.done = func(result *shard.Result) {
		if result.Problem == nil && r.startTime > l.oracle.lastLossTime {
			l.coverage["single_site upload"]++
			l.oracle.pendingUploads = append(l.oracle.pendingUploads, file)
		}
	}
	r.submitOperation()
}

func (l *workload) sendList(target *site) {
	l.newRequest(target, &shard.Operation{Kind: shard.OperationKind_OPERATION_KIND_LIST, ListQuery: &shard.ListQuery{
		Tenant: tenant[:], Term: make([]byte, len(envelope.Term{})), Limit: shard.MaxPageLength,
		AfterPosition: make([]byte, shard.ListPositionLength), BeforePosition: bytes.Repeat([]byte{0xff}, shard.ListPositionLength),
	}}).submitOperation()
}
