// Package workload generates uneven, open-loop traffic through a history.Recorder, and audits the result.
package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"serafin.example/store/internal/dev/history"
)

const (
	// maxConcurrentTasks bounds memory and sockets during an outage. A task beyond it is skipped.
	maxConcurrentTasks = 2000
	maxAttemptCount    = 5
	firstRetryDelay    = 50 * time.Millisecond
	// An extended workload runs at burstFactor times its rate for the last burstDuration of every burstPeriod.
	burstPeriod, burstDuration, burstFactor = 11 * time.Second, time.Second, 4
)

// Options configures a workload.
type Options struct {
	// Rate is the mean number of tasks that start per second, outside bursts. A task makes about two requests.
	Rate float64
	// Seed determines the arrival times and the types of the tasks.
	Seed uint64
	// IsExtended adds bursts, large bulk sends, bulk voids, medium files, expiry, manual seals, replaces, reassignments and lists, and
	// follows the change feed and the status.
	IsExtended bool
	// ReusesBulkKeys follows some bulk sends with one that has the same key and other rows.
	ReusesBulkKeys bool
	// PlacesHolds adds legal holds that race with purges: on envelopes, and with the operator's token on whole tenants.
	PlacesHolds bool
	// ImportsEnvelopes adds imports, some of which go to both sites.
	ImportsEnvelopes bool
	// CostDivisor, if positive, divides the rows of large bulk sends, and the frequencies of medium files and status reads.
	CostDivisor int
}

// task is one user's activity. Only one goroutine uses it at a time.
type task struct {
	recorder    *history.Recorder
	pool        *pool
	random      *rand.Rand
	isExtended  bool
	costDivisor int
	// ctx outlives the workload, so that each request in flight gets its answer.
	ctx context.Context
	// retryContext ends with the workload.
	retryContext context.Context
}

// taskType has a weight, which is its relative frequency.
type taskType struct {
	weight int
	run    func(*task)
}

var extendedTaskMix = []taskType{
	{2, (*task).createExpiringEnvelope},
	{2, (*task).sealManually},
	{2, (*task).reassignParty},
	{2, (*task).listEnvelopes},
	{2, (*task).signInParallel},
	{1, (*task).voidBulkSend},
	{1, (*task).downloadThroughLink},
}

var taskMix = []taskType{
	{14, (*task).createEnvelope},
	{3, (*task).createFromSharedFile},
	{1, (*task).raceCreates},
	{1, (*task).sendBulk},
	{22, (*task).advanceEnvelope},
	{14, (*task).actOnHotEnvelope},
	{5, (*task).raceActions},
	{6, (*task).repeatWrite},
	{18, (*task).readEnvelope},
	{4, (*task).uploadFile},
	{4, (*task).downloadFile},
	{4, (*task).purgeEnvelope},
	{2, (*task).probeAbsentData},
}

// Run starts tasks until ctx ends, whatever the cluster answers, and then waits for the requests in flight.
func Run(ctx context.Context, recorder *history.Recorder, options Options) {
	random := rand.New(rand.NewPCG(options.Seed, 0))
	shared, slots := &pool{}, make(chan struct{}, maxConcurrentTasks)
	newTask := func() *task {
		return &task{
			recorder: recorder, pool: shared, random: forkRandom(random), isExtended: options.IsExtended, ctx: context.WithoutCancel(ctx), retryContext: ctx,
			costDivisor: max(options.CostDivisor, 1),
		}
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	weightedTasks := expandWeights(taskMix)
	if options.IsExtended {
		weightedTasks = append(weightedTasks, expandWeights(extendedTaskMix)...)
		startBackgroundTasks(&tasks, recorder, newTask)
	}
	if options.ReusesBulkKeys {
		weightedTasks = append(weightedTasks, (*task).reuseBulkKey)
	}
	if options.ImportsEnvelopes {
		weightedTasks = append(weightedTasks, expandWeights(importTaskMix)...)
	}
	if options.PlacesHolds {
		weightedTasks = append(weightedTasks, expandWeights(holdTaskMix)...)
		tasks.Go(newTask().cycleTenantHolds)
	}
	startTime := time.Now()
	for arrival := startTime; history.Sleep(ctx, time.Until(arrival)); {
		arrival = arrival.Add(time.Duration(random.ExpFloat64() / options.getRate(arrival.Sub(startTime)) * float64(time.Second)))
		run, started := pickUniform(random, weightedTasks), newTask()
		select {
		case slots <- struct{}{}:
			tasks.Go(func() {
				defer func() { <-slots }()
				run(started)
			})
		default:
		}
	}
}

// startBackgroundTasks returns once each tenant's feed has a cursor that precedes the workload's steps.
func startBackgroundTasks(tasks *sync.WaitGroup, recorder *history.Recorder, newTask func() *task) {
	for _, tenant := range recorder.ListTenants() {
		follower := newTask()
		if chain, isOpen := follower.openFeed(tenant); isOpen {
			tasks.Go(func() { follower.followFeed(chain) })
		}
	}
	for _, site := range history.Sites {
		poller := newTask()
		tasks.Go(func() { poller.pollStatus(site) })
	}
	tasks.Go(newTask().sendLargeBulks)
}

func expandWeights(mix []taskType) (weightedTasks []func(*task)) {
	for _, entry := range mix {
		for range entry.weight {
			weightedTasks = append(weightedTasks, entry.run)
		}
	}
	return weightedTasks
}

func (o Options) getRate(elapsed time.Duration) float64 {
	if o.IsExtended && elapsed%burstPeriod >= burstPeriod-burstDuration {
		return o.Rate * burstFactor
	}
	return o.Rate
}

func forkRandom(random *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }

func pickUniform[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

func (t *task) drawChance(percent int) bool { return t.random.IntN(100) < percent }

func (t *task) pickSite() string { return pickUniform(t.random, history.Sites) }

// pickTenant favors the first tenant.
func (t *task) pickTenant() string {
	tenants := t.recorder.ListTenants()
	if t.drawChance(70) {
		return tenants[0]
	}
	return pickUniform(t.random, tenants)
}

// retryAttempts makes an attempt at site, and further ones at random sites until one has a final answer.
func (t *task) retryAttempts(tenant, site string, attempt func(history.Target) *history.Operation) *history.Operation {
	for attemptIndex := 0; ; attemptIndex++ {
		operation := attempt(t.recorder.PickTarget(tenant, site))
		if !operation.IsRetryable() || attemptIndex+1 == maxAttemptCount || !history.Sleep(t.retryContext, firstRetryDelay<<attemptIndex) {
			return operation
		}
		site = t.pickSite()
	}
}

// runAtBothSites runs two copies of the task at once.
func (t *task) runAtBothSites(run func(siteTask *task, site string)) {
	var siteTasks sync.WaitGroup
	for _, site := range history.Sites {
		siteTask := *t
		siteTask.random = forkRandom(t.random)
		siteTasks.Go(func() { run(&siteTask, site) })
	}
	siteTasks.Wait()
}
