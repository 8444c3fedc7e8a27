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
)

// envelopeScript lists the actions of an ordinary envelope.
var envelopeScript = [actionsPerEnvelope]struct {
	class    string
	stepType client.StepType
	partyID  string
	fileName string
}{
	{classCreate, client.StepCreate, "", "contract.pdf"},
	{classView, client.StepView, "p1", ""},
	{classSign, client.StepSign, "p1", "signature.png"},
	{classView, client.StepView, "p2", ""},
	{classSign, client.StepSign, "p2", "signature.png"},
}

// mixRun is one run of the open-loop workload.
type mixRun struct {
	*generator
	mix                          MixOptions
	endTime                      time.Time
	tenantSampler, sharedSampler zipfSampler
	sharedDocuments              [][]client.File // by tenant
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
	run := &mixRun{
		generator: g, mix: mix, requestSlots: make(chan struct{}, options.Concurrency),
		tenantSampler: newZipfSampler(len(g.clients), mix.Skew), sharedSampler: newZipfSampler(sharedDocumentsPerTenant, mix.Skew),
	}
	if err := run.uploadSharedDocuments(ctx); err != nil {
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
	result.Mix = &mix
	result.computeTotals()
	return result, nil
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
	r.tasks.Go(func() {
		r.scheduleArrivals(ctx, startTime, r.mix.Rate*(1-r.mix.HotShare)/actionsPerEnvelope, func(arrivalTime time.Time) {
			if r.isSaturated() {
				r.skipActions(arrivalTime, 0)
				return
			}
			r.startTask(r.writeWorkers, func(ctx context.Context) { r.runEnvelope(ctx, arrivalTime) })
		})
	})
	r.tasks.Go(func() { r.scheduleHotViews(ctx, startTime) })

	sleepUntil(ctx, r.recorder.startTime)
	firstCPU := sampleCPU(r.options.ClusterPath)
	sleepUntil(ctx, r.endTime)
	lastCPU := sampleCPU(r.options.ClusterPath)
	r.tasks.Wait()
	return r.buildResult("mix", r.mix.Duration, firstCPU, lastCPU), nil
}

// scheduleArrivals calls handleArrival at the times of a Poisson process, whatever the cluster does.
func (r *mixRun) scheduleArrivals(ctx context.Context, startTime time.Time, ratePerSecond float64, handleArrival func(time.Time)) {
	if ratePerSecond == 0 {
		return
	}
	for arrivalTime := startTime; ; {
		arrivalTime = arrivalTime.Add(sampleArrivalGap(ratePerSecond))
		if !arrivalTime.Before(r.endTime) || !sleepUntil(ctx, arrivalTime) {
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
func (r *mixRun) runEnvelope(ctx context.Context, arrivalTime time.Time) {
	model := r.newModel(r.tenantSampler.sampleIndex())
	var documents []client.File
	var previousEndTime time.Time
	for actionIndex, action := range envelopeScript {
		intendedTime := r.getActionTime(arrivalTime, actionIndex)
		class, request := action.class, write{stepType: action.stepType, partyID: action.partyID}
		if action.fileName != "" {
			request.files = []client.File{r.files.newFile(action.fileName)}
			if request.isUploadedFirst = sampleBool(r.mix.UploadShare); request.isUploadedFirst {
				class = classUploadThenAction
			}
		}
		if actionIndex == 0 {
			if sampleBool(r.mix.SharedShare) {
				request.files = append(request.files, r.sharedDocuments[model.tenantIndex][r.sharedSampler.sampleIndex()])
			}
			documents = request.files
		}
		if !sleepUntil(ctx, intendedTime) {
			return
		}
		result := r.measureOperation(class, model.tenantIndex, intendedTime, getLaterTime(intendedTime, previousEndTime), func(api *client.Client) outcome {
			return sendWrite(ctx, api, model, request)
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
		r.startTask(r.readWorkers, func(ctx context.Context) { r.measureDownload(ctx, model, hash, startTime) })
	}
}

func (r *mixRun) measureRead(ctx context.Context, class string, model *envelopeModel, startTime time.Time) {
	r.measureOperation(class, model.tenantIndex, startTime, startTime, func(api *client.Client) outcome {
		_, result := r.readRecord(ctx, api, model)
		return result
	})
}

func (r *mixRun) measureDownload(ctx context.Context, model *envelopeModel, hash client.Hash, startTime time.Time) {
	r.measureOperation(classDownload, model.tenantIndex, startTime, startTime, func(api *client.Client) outcome {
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
