package blob

import (
	"context"

	"serafin.example/store/internal/base/ids"
)

type checkIDKey struct{}

// WithCheckID returns a context whose pins read files for the write with checkID.
func WithCheckID(ctx context.Context, checkID ids.Check) context.Context {
	return context.WithValue(ctx, checkIDKey{}, checkID)
}

func getCheckID(ctx context.Context) ids.Check {
	checkID, _ := ctx.Value(checkIDKey{}).(ids.Check)
	return checkID
}
