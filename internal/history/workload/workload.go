// Package workload generates uneven, open-loop traffic through a history.Recorder, and audits the result.
package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"serafin.example/store/internal/history"
)

const (
	// maxConcurrentTasks bounds memory and sockets during an outage. A task beyond it is skipped.
	maxConcurrentTasks = 2000
	maxAttemptCount    = 5
	firstRetryDelay    = 50 * time.Millisecond
)

// Options configures a workload.
type Options struct {
	// Rate is the mean number of tasks that start per second. A task makes about two requests.
	Rate float64
	// Seed determines the arrival times and the types of the tasks.
	Seed uint64
}

// task is one user's activity. Only one goroutine uses it at a time.
type task struct {
	recorder *history.Recorder
	pool     *pool
	random   *rand.Rand
	// ctx outlives the workload, so that each request in flight gets its answer.
	ctx context.Context
	// retryContext ends with the workload.
	retryContext context.Context
}

// taskMix holds the relative frequency of each type of task.
var taskMix = []struct {
	weight int
	run    func(*task)
}{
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
	var lottery []func(*task)
	for _, entry := range taskMix {
		for range entry.weight {
			lottery = append(lottery, entry.run)
		}
	}
	shared, slots := &pool{}, make(chan struct{}, maxConcurrentTasks)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for arrival := time.Now(); history.Sleep(ctx, time.Until(arrival)); {
		arrival = arrival.Add(time.Duration(random.ExpFloat64() / options.Rate * float64(time.Second)))
		run := pickUniform(random, lottery)
		started := &task{recorder: recorder, pool: shared, random: forkRandom(random), ctx: context.WithoutCancel(ctx), retryContext: ctx}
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
func (t *task) runAtBothSites(run func(racer *task, site string)) {
	var racers sync.WaitGroup
	for _, site := range history.Sites {
		racer := *t
		racer.random = forkRandom(t.random)
		racers.Go(func() { run(&racer, site) })
	}
	racers.Wait()
}
