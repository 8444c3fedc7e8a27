package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"serafin.example/store/client"
)

const (
	floodPageLength = 1000
	floodFileCount  = 32
	// floodRetryDelay is a tenth of Retry-After.
	floodRetryDelay = 100 * time.Millisecond
)

// floodSender sends one request. cursor belongs to the calling worker.
type floodSender func(api *client.Client, cursor *string) outcome

// RunFlood repeats one class of request for the first tenant, in a closed loop.
func RunFlood(ctx context.Context, options Options, class string, duration time.Duration) (*Result, error) {
	if err := checkRange("duration", duration, time.Millisecond, 24*time.Hour); err != nil {
		return nil, err
	}
	g, err := newGenerator(ctx, options)
	if err != nil {
		return nil, err
	}
	defer g.closeConnections()
	sendRequest, err := g.newFloodSender(ctx, class)
	if err != nil {
		return nil, err
	}
	return g.measureClosedLoop(ctx, "flood", func() error {
		endTime := time.Now().Add(duration)
		return runWorkers(ctx, options.Concurrency, options.Concurrency, func(int) error {
			for cursor := ""; time.Now().Before(endTime) && ctx.Err() == nil; {
				if result := g.measureNow(class, 0, func(api *client.Client) outcome { return sendRequest(api, &cursor) }); result.err != nil {
					sleepUntil(ctx, result.endTime.Add(floodRetryDelay))
				}
			}
			return nil
		})
	})
}

// newFloodSender returns a sender that reads pages in order, and starts again after the last.
func (g *generator) newFloodSender(ctx context.Context, class string) (floodSender, error) {
	switch class {
	case classFeed:
		return func(api *client.Client, cursor *string) outcome {
			page, err := api.ReadEvents(ctx, client.EventQuery{Cursor: *cursor, Limit: floodPageLength})
			if page.HasMore {
				*cursor = page.Cursor
			} else if err == nil {
				*cursor = ""
			}
			return outcome{endTime: time.Now(), err: err}
		}, nil
	case classList:
		return func(api *client.Client, cursor *string) outcome {
			page, err := api.ListEnvelopes(ctx, client.ListQuery{Cursor: *cursor, Limit: floodPageLength})
			if err == nil {
				*cursor = page.NextCursor
			}
			return outcome{endTime: time.Now(), err: err}
		}, nil
	case classUpload:
		return func(api *client.Client, _ *string) outcome { return uploadFile(ctx, api, "", g.files.newFile("")) }, nil
	case classDownload:
		hashes := make([]client.Hash, floodFileCount)
		err := runWorkers(ctx, floodFileCount, floodFileCount, func(index int) error {
			file := g.files.newFile("")
			hashes[index] = file.SHA256
			return uploadFile(ctx, g.retryingClients[0], "", file).err
		})
		return func(api *client.Client, _ *string) outcome {
			return downloadFile(ctx, api, hashes[rand.IntN(floodFileCount)])
		}, err
	default:
		return nil, fmt.Errorf("operation is %q, expected %s, %s, %s or %s", class, classFeed, classList, classDownload, classUpload)
	}
}
