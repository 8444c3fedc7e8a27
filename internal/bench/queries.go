package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"serafin.example/store/client"
)

const (
	// maxQueriedEnvelopeCount is the longest page of a list.
	maxQueriedEnvelopeCount = 1000
	pollWait                = 3 * time.Second
	// failedQueryDelay keeps a worker from repeating a refused request at full speed.
	failedQueryDelay = 100 * time.Millisecond
)

// queryWorker is one client of RunQueries.
type queryWorker struct {
	keys        *client.KeySet
	envelopeIDs []string
	feedCursor  string
}

var querySenders = map[string]func(*queryWorker, context.Context, *client.Client) outcome{
	classView: (*queryWorker).viewEnvelope, classRead: (*queryWorker).readEnvelope, classList: (*queryWorker).listEnvelopes,
	classFeed: (*queryWorker).readFeed, classPoll: (*queryWorker).pollFeed,
}

// RunQueries sends each class of request in turn for duration, in a closed loop, to the newest open envelopes of the first tenant.
func RunQueries(ctx context.Context, options Options, classes []string, duration time.Duration) (*Result, error) {
	for _, class := range classes {
		if querySenders[class] == nil {
			return nil, fmt.Errorf("operations includes %q, expected %v", class, slices.Sorted(maps.Keys(querySenders)))
		}
	}
	g, err := newGenerator(ctx, options)
	if err != nil {
		return nil, err
	}
	defer g.closeConnections()
	template := queryWorker{keys: g.keys}
	if slices.Contains(classes, classView) || slices.Contains(classes, classRead) {
		if template.envelopeIDs, err = listOpenEnvelopes(ctx, g.retryingClients[0]); err != nil {
			return nil, err
		}
	}
	return g.measureClosedLoop(ctx, "queries", func() error {
		for _, class := range classes {
			endTime := time.Now().Add(duration)
			_ = runWorkers(ctx, options.Concurrency, options.Concurrency, func(int) error { // It fails only if ctx ends.
				g.repeatQuery(ctx, class, template, endTime)
				return nil
			})
		}
		return nil
	})
}

func listOpenEnvelopes(ctx context.Context, api *client.Client) (envelopeIDs []string, err error) {
	page, err := api.ListEnvelopes(ctx, client.ListQuery{Status: client.StatusSent, Limit: maxQueriedEnvelopeCount})
	if err == nil && len(page.Envelopes) == 0 {
		err = errors.New("the tenant has no open envelopes; run `serafin bench grow` first")
	}
	for _, summary := range page.Envelopes {
		envelopeIDs = append(envelopeIDs, summary.ID)
	}
	return envelopeIDs, err
}

func (g *generator) repeatQuery(ctx context.Context, class string, worker queryWorker, endTime time.Time) {
	for time.Now().Before(endTime) && ctx.Err() == nil {
		result := g.measureNow(class, 0, func(api *client.Client) outcome {
			ctx, stages := captureStages(ctx)
			result := querySenders[class](&worker, ctx, api)
			result.stages = stages
			return result
		})
		if result.err != nil {
			sleepUntil(ctx, result.endTime.Add(failedQueryDelay))
		}
	}
}

func (w *queryWorker) selectEnvelope() string { return w.envelopeIDs[rand.IntN(len(w.envelopeIDs))] }

func (w *queryWorker) viewEnvelope(ctx context.Context, api *client.Client) outcome {
	return sendView(ctx, api, w.selectEnvelope(), nil)
}

func (w *queryWorker) readEnvelope(ctx context.Context, api *client.Client) outcome {
	record, err := api.GetEnvelope(ctx, w.selectEnvelope())
	result := outcome{endTime: time.Now(), err: err}
	if err == nil {
		result.err = record.Verify(w.keys)
	}
	return result
}

func (*queryWorker) listEnvelopes(ctx context.Context, api *client.Client) outcome {
	_, err := api.ListEnvelopes(ctx, client.ListQuery{})
	return outcome{endTime: time.Now(), err: err}
}

// readFeed reads the next page, and starts again after the last.
func (w *queryWorker) readFeed(ctx context.Context, api *client.Client) outcome {
	page, err := api.ReadEvents(ctx, client.EventQuery{Cursor: w.feedCursor})
	if w.feedCursor = ""; page.HasMore {
		w.feedCursor = page.Cursor
	}
	return outcome{endTime: time.Now(), err: err}
}

// pollFeed finds the end of the feed on its first call, and waits there on the others.
func (w *queryWorker) pollFeed(ctx context.Context, api *client.Client) outcome {
	if w.feedCursor == "" {
		w.feedCursor = client.CursorNow
	}
	page, err := api.ReadEvents(ctx, client.EventQuery{Cursor: w.feedCursor, Wait: pollWait})
	if err == nil {
		w.feedCursor = page.Cursor
	}
	return outcome{endTime: time.Now(), err: err}
}
