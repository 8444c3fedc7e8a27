package blob

import (
	"context"

	"serafin.example/store/internal/base/ids"
)

type siteMissObserverKey struct{}

// WithSiteMissObserver returns a context under which Open and Resolve call observe before they ask the peer site
// for a file that this site lacks. observe may be called concurrently, and must not block.
func WithSiteMissObserver(ctx context.Context, observe func(ids.FileKey)) context.Context {
	return context.WithValue(ctx, siteMissObserverKey{}, observe)
}

func reportSiteMiss(ctx context.Context, key ids.FileKey) {
	if observe, isSet := ctx.Value(siteMissObserverKey{}).(func(ids.FileKey)); isSet {
		observe(key)
	}
}
