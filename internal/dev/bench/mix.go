package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/client"
)

const (
	sharedDocumentsPerTenant = 16
	// maxPendingTasks bounds goroutines, and so memory, when the cluster falls behind.
	maxPendingTasks = 200_000
	// Originals above maxUnpreparedFileSize are hashed preparationTime before their create, so that its latency excludes the hashing.
	maxUnpreparedFileSize = 64 << 10
	preparationTime       = 50 * time.Millisecond
)

// envelopeScript lists the actions of an ordinary envelope.
var envelopeScript = [actionsPerEnvelope]struct {
	class    string
	stepType client.StepType
	partyID  string
}{
	{classCreate, client.StepCreate, ""},
	{classView, client.StepView, "p1"},
	{classSign, client.StepSign, "p1"},
	{classView, client.StepView, "p2"},
	{classSign, client.StepSign, "p2"},
}

// mixRun is one run of the open-loop workload.
type mixRun struct {
	*generator
	mix                          MixOptions
	endTime                      time.Time
	tenantSampler, sharedSampler zipfSampler
	sharedDocuments              [][]client.File // by tenant
	bulkSupply                   *bulkSupply     // nil except in WorkloadBulk
	requestSlots                 chan struct{}
	tasks                        sync.WaitGroup
	pendingTaskCount             atomic.Int64
	// Reads and downloads are short, so the few workers that they have to themselves stay in the CPU's cache.
	writeWorkers, readWorkers *workerPool

	mutex sync.Mutex
	// auditedModels holds every acknowledged envelope if mix.Audit is set.
	auditedModels []*envelopeModel
}

// RunMix runs the open-loop workload. An error means that there is no result; wrong answers are
// part of the result.
func RunMix(ctx context.Context, options Options, mix MixOptions) (*Result, error) {
	if err := mix.validate(); err != nil {
		return nil, err
	}
	g, err := newGenerator(ctx, options)
	if err != nil {
		return nil, err
	}
	defer g.closeConnections()
	auditor, err := newAuditor(g, mix.AuditSites)
	if err != nil {
		return nil, err
	}
	run := newMixRun(g, mix)
	if mix.Workload == WorkloadBulk {
		run.tenantSampler = newZipfSampler(1, 0)
		run.bulkSupply, err = newBulkSupply(ctx, run)
	} else {
		err = run.uploadSharedDocuments(ctx)
	}
	if err != nil {
		return nil, err
	}
	result, err := run.generateLoad(ctx)
	if err != nil {
		return nil, err
	}
	if mix.Audit {
		auditor.auditEnvelopes(ctx, run.auditedModels, result)
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return result, nil
}

func newMixRun(g *generator, mix MixOptions) *mixRun {
	return &mixRun{
		generator: g, mix: mix, requestSlots: make(chan struct{}, g.options.Concurrency),
		tenantSampler: newZipfSampler(len(g.clients), mix.Skew), sharedSampler: newZipfSampler(sharedDocumentsPerTenant, mix.Skew),
	}
}

func (r *mixRun) uploadSharedDocuments(ctx context.Context) error {
	if r.mix.SharedShare == 0 {
		return nil
	}
	for range r.clients {
		r.sharedDocuments = append(r.sharedDocuments, make([]client.File, sharedDocumentsPerTenant))
	}
	return runWorkers(ctx, len(r.clients)*sharedDocumentsPerTenant, sharedDocumentsPerTenant, func(index int) error {
		tenantIndex, file := index/sharedDocumentsPerTenant, r.files.newFile("terms.pdf")
		r.sharedDocuments[tenantIndex][index%sharedDocumentsPerTenant] = file.GetReference()
		if _, err := r.retryingClients[tenantIndex].UploadFile(ctx, file); err != nil {
			return fmt.Errorf("upload a shared document: %w", err)
		}
		return nil
	})
}

// generateLoad starts tasks until r.endTime, and waits for them.
func (r *mixRun) generateLoad(ctx context.Context) (*Result, error) {
	startTime, err := r.getStartTime()
	if err != nil {
		return nil, err
	}
	r.recorder = r.createRecorder(startTime, r.mix.WarmUp, r.mix.Duration)
	r.endTime = r.recorder.startTime.Add(r.mix.Duration)
	r.writeWorkers, r.readWorkers = &workerPool{lifetime: ctx, onTaskDone: r.finishTask}, &workerPool{lifetime: ctx, onTaskDone: r.finishTask}
	defer r.writeWorkers.stopWorkers()
	defer r.readWorkers.stopWorkers()
	r.tasks.Go(func() { r.scheduleEnvelopes(ctx, startTime) })
	r.tasks.Go(func() { r.scheduleHotViews(ctx, startTime) })
	sleepUntil(ctx, r.recorder.startTime)
	firstCPU := sampleCPU(r.options.ClusterPath)
	sleepUntil(ctx, r.endTime)
	lastCPU := sampleCPU(r.options.ClusterPath)
	r.tasks.Wait()
	result := r.buildResult("mix", r.mix.Duration, firstCPU, lastCPU)
	result.Mix = &r.mix
	result.computeTotals()
	return result, nil
}

func (r *mixRun) scheduleEnvelopes(ctx context.Context, startTime time.Time) {
	var leadTime time.Duration
	if r.options.FileSize > maxUnpreparedFileSize {
		leadTime = preparationTime
	}
	r.scheduleArrivals(ctx, startTime, r.mix.getEnvelopeRate(), leadTime, func(arrivalTime time.Time) {
		switch {
		case r.isSaturated():
			r.skipActions(arrivalTime, 0)
		case r.bulkSupply == nil:
			r.startTask(r.writeWorkers, func(ctx context.Context) {
				r.runEnvelope(ctx, arrivalTime, r.newModel(r.tenantSampler.sampleIndex()), r.newOriginal(), 0)
			})
		default:
			ticket := r.bulkSupply.takeEnvelope()
			r.startTask(r.writeWorkers, func(ctx context.Context) {
				if model := ticket.waitForModel(); model != nil {
					r.runEnvelope(ctx, arrivalTime, model, r.bulkSupply.document, 1)
				} else {
					r.skipActions(arrivalTime, 1)
				}
			})
		}
	})
}

// scheduleArrivals calls handleArrival leadTime before each time of a Poisson process, whatever the cluster does.
func (r *mixRun) scheduleArrivals(ctx context.Context, startTime time.Time, ratePerSecond float64, leadTime time.Duration, handleArrival func(time.Time)) {
	if ratePerSecond == 0 {
		return
	}
	for arrivalTime := startTime; ; {
		arrivalTime = arrivalTime.Add(sampleArrivalGap(ratePerSecond))
		if !arrivalTime.Before(r.endTime) || !sleepUntil(ctx, arrivalTime.Add(-leadTime)) {
			return
		}
		handleArrival(arrivalTime)
	}
}

// isSaturated reports whether new arrivals must be skipped.
func (r *mixRun) isSaturated() bool { return r.pendingTaskCount.Load() >= maxPendingTasks }

func (r *mixRun) startTask(workers *workerPool, next task) {
	r.pendingTaskCount.Add(1)
	r.tasks.Add(1)
	workers.startTask(next)
}

func (r *mixRun) finishTask() {
	r.pendingTaskCount.Add(-1)
	r.tasks.Done()
}

// measureOperation sends an operation to a random site and records it. readyTime is when it could
// start: its intended time, or the later end of the operation that it depends on.
func (r *mixRun) measureOperation(class string, tenantIndex int, intendedTime, readyTime time.Time, send func(*client.Client) outcome) outcome {
	r.requestSlots <- struct{}{}
	r.recorder.recordLag(readyTime)
	site, api := r.selectSite(tenantIndex)
	result := send(api)
	<-r.requestSlots
	r.recorder.recordOperation(class, site, intendedTime, result)
	return result
}

func (r *mixRun) getActionTime(arrivalTime time.Time, actionIndex int) time.Time {
	return arrivalTime.Add(time.Duration(actionIndex) * r.mix.StepInterval)
}

func (r *mixRun) skipActions(arrivalTime time.Time, firstActionIndex int) {
	for actionIndex := firstActionIndex; actionIndex < actionsPerEnvelope; actionIndex++ {
		r.recorder.recordSkip(r.getActionTime(arrivalTime, actionIndex))
	}
}

// runEnvelope sends the actions of one envelope. An action that is due before the previous one is
// acknowledged waits for it, and the wait counts as its latency.
func (r *mixRun) runEnvelope(ctx context.Context, arrivalTime time.Time, model *envelopeModel, original document, firstActionIndex int) {
	latest, documents := original, []client.File{original.File}
	if firstActionIndex == 0 && sampleBool(r.mix.SharedShare) {
		documents = append(documents, r.sharedDocuments[model.tenantIndex][r.sharedSampler.sampleIndex()])
	}
	var previousEndTime time.Time
	for actionIndex := firstActionIndex; actionIndex < actionsPerEnvelope; actionIndex++ {
		action, intendedTime := envelopeScript[actionIndex], r.getActionTime(arrivalTime, actionIndex)
		class, request := action.class, write{stepType: action.stepType, partyID: action.partyID}
		switch class {
		case classCreate:
			request.files, request.expiryTime = documents, r.mix.Workload.sampleExpiryTime()
		case classSign:
			latest = r.signDocument(latest)
			request.files = []client.File{latest.File}
		}
		if request.isUploadedFirst = request.files != nil && sampleBool(r.mix.UploadShare); request.isUploadedFirst {
			class = classUploadThenAction
		}
		if !sleepUntil(ctx, intendedTime) {
			return
		}
		result := r.measureOperation(class, model.tenantIndex, intendedTime, getLaterTime(intendedTime, previousEndTime), func(api *client.Client) outcome {
			return r.sendWrite(ctx, api, model, request)
		})
		if result.err != nil {
			r.skipActions(arrivalTime, actionIndex+1)
			return
		}
		if actionIndex == 0 {
			r.retainForAudit(model)
		}
		previousEndTime = result.endTime
		isLast := actionIndex == actionsPerEnvelope-1 || !r.getActionTime(arrivalTime, actionIndex+1).Before(r.endTime)
		r.startFollowUps(model, request, documents, result.endTime, isLast)
		if isLast {
			return
		}
	}
}

// startFollowUps starts the reads and downloads of an action at its acknowledgement, when a stale
// answer is most likely. A view favors a download and other actions favor a read. An envelope's
// last action is always followed by a read, so that every receipt is compared with a record.
func (r *mixRun) startFollowUps(model *envelopeModel, request write, documents []client.File, startTime time.Time, isLast bool) {
	hasRead, hasDownload := sampleBool(r.mix.ReadsPerAction), sampleBool(r.mix.ReadsPerAction-1)
	candidates := request.files
	if request.stepType == client.StepView {
		hasRead, hasDownload, candidates = hasDownload, hasRead, documents
	}
	if hasRead || isLast {
		r.startTask(r.readWorkers, func(ctx context.Context) { r.measureRead(ctx, classRead, model, startTime) })
	}
	if hasDownload {
		hash := candidates[rand.IntN(len(candidates))].SHA256
		r.startTask(r.readWorkers, func(ctx context.Context) { r.measureDownload(ctx, model.tenantIndex, hash, startTime) })
	}
}

func (r *mixRun) measureRead(ctx context.Context, class string, model *envelopeModel, startTime time.Time) {
	r.measureOperation(class, model.tenantIndex, startTime, startTime, func(api *client.Client) outcome {
		_, result := r.readRecord(ctx, api, model, r.mix.UsesSessionReads)
		return result
	})
}

func (r *mixRun) measureDownload(ctx context.Context, tenantIndex int, hash client.Hash, startTime time.Time) {
	r.measureOperation(classDownload, tenantIndex, startTime, startTime, func(api *client.Client) outcome {
		return downloadFile(ctx, api, hash)
	})
}

func (r *mixRun) retainForAudit(model *envelopeModel) {
	if r.mix.Audit {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.auditedModels = append(r.auditedModels, model)
	}
}

func getLaterTime(first, second time.Time) time.Time {
	if second.After(first) {
		return second
	}
	return first
}
