package blob

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestFetchWithACanceledContextReturnsAnErrorForEachFile(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	errs := new(PeerReplicator).fetchFiles(ctx, make([]ids.FileInfo, 2), time.Now())
	require.Equal(t, []error{context.Canceled, context.Canceled}, errs)
}
