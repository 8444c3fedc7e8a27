package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"serafin.example/store/client"
)

// hotReadShare is the probability that a hot view is followed by a read. A hot record has hundreds
// of steps, so reading it after every view would dominate the bytes and the CPU time of the mix.
const hotReadShare = 0.02

// hotEnvelope receives concurrent views until it reaches MixOptions.HotStepCount.
type hotEnvelope struct {
	model    *envelopeModel
	document client.File
	// createDone is closed once createResult is set.
	createDone   chan struct{}
	createResult outcome
	// views counts the views in flight. viewCount belongs to the scheduling goroutine.
	views     sync.WaitGroup
	viewCount int
}

// hotSlot is one rank of the popularity distribution. Its next envelope is created in advance, so
// that no view waits for a create.
type hotSlot struct{ current, next *hotEnvelope }

func (r *mixRun) scheduleHotViews(ctx context.Context, startTime time.Time) {
	if r.mix.HotShare == 0 || !sleepUntil(ctx, startTime) {
		return
	}
	slots := make([]hotSlot, r.mix.HotEnvelopeCount)
	for index := range slots {
		slots[index] = hotSlot{current: r.startHotEnvelope(), next: r.startHotEnvelope()}
	}
	sampler := newZipfSampler(len(slots), r.mix.Skew)
	r.scheduleArrivals(ctx, startTime, r.mix.Rate*r.mix.HotShare, 0, func(arrivalTime time.Time) {
		if r.isSaturated() {
			r.recorder.recordSkip(arrivalTime)
			return
		}
		slot := &slots[sampler.sampleIndex()]
		if slot.current.viewCount+1 >= r.mix.HotStepCount || slot.current.hasFailed() {
			r.retireHotEnvelope(slot.current)
			slot.current, slot.next = slot.next, r.startHotEnvelope()
		}
		envelope := slot.current
		envelope.viewCount++
		envelope.views.Add(1)
		r.startTask(r.writeWorkers, func(ctx context.Context) { r.runHotView(ctx, envelope, arrivalTime) })
	})
	for _, slot := range slots {
		r.retireHotEnvelope(slot.current)
		r.retireHotEnvelope(slot.next)
	}
}

func (r *mixRun) startHotEnvelope() *hotEnvelope {
	envelope := &hotEnvelope{model: r.newModel(r.tenantSampler.sampleIndex()), createDone: make(chan struct{})}
	r.startTask(r.writeWorkers, func(ctx context.Context) {
		defer close(envelope.createDone)
		if r.bulkSupply != nil {
			envelope.document = r.bulkSupply.document.GetReference()
		} else {
			envelope.document = r.files.newFile("notice.pdf")
		}
		now := time.Now()
		envelope.createResult = r.measureOperation(classCreate, envelope.model.tenantIndex, now, now, func(api *client.Client) outcome {
			return r.sendWrite(ctx, api, envelope.model, write{stepType: client.StepCreate, files: []client.File{envelope.document}})
		})
		if envelope.createResult.err == nil {
			r.retainForAudit(envelope.model)
		}
	})
	return envelope
}

func (e *hotEnvelope) hasFailed() bool {
	select {
	case <-e.createDone:
		return e.createResult.err != nil
	default:
		return false
	}
}

func (r *mixRun) runHotView(ctx context.Context, envelope *hotEnvelope, intendedTime time.Time) {
	defer envelope.views.Done()
	if <-envelope.createDone; envelope.hasFailed() {
		r.recorder.recordSkip(intendedTime)
		return
	}
	model := envelope.model
	view := write{stepType: client.StepView, partyID: envelopeParties[rand.IntN(len(envelopeParties))].ID}
	readyTime := getLaterTime(intendedTime, envelope.createResult.endTime)
	result := r.measureOperation(classHotView, model.tenantIndex, intendedTime, readyTime, func(api *client.Client) outcome {
		return r.sendWrite(ctx, api, model, view)
	})
	if result.err != nil || !sampleBool(r.mix.ReadsPerAction) {
		return
	}
	if sampleBool(hotReadShare) {
		r.startTask(r.readWorkers, func(ctx context.Context) { r.measureRead(ctx, classHotRead, model, result.endTime) })
	}
	r.measureDownload(ctx, model.tenantIndex, envelope.document.SHA256, result.endTime)
}

// retireHotEnvelope reads the envelope after its last view, to compare all receipts with the record.
func (r *mixRun) retireHotEnvelope(envelope *hotEnvelope) {
	r.startTask(r.writeWorkers, func(ctx context.Context) {
		envelope.views.Wait()
		if <-envelope.createDone; !envelope.hasFailed() {
			r.measureRead(ctx, classHotRead, envelope.model, time.Now())
		}
	})
}
