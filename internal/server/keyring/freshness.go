package keyring

import (
	"bytes"
	"context"
	"fmt"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/freshness"
)

// GetFreshnessSource covers the key changes.
func (e *Exchanger) GetFreshnessSource() freshness.Source {
	return freshness.Source{
		GetVersion: func(ids.NodeID, []byte) []byte { return e.current.Load().digest[:] },
		IsCurrent:  func(_ ids.NodeID, digest []byte) bool { return bytes.Equal(digest, e.current.Load().digest[:]) },
		CatchUp: func(_ context.Context, node ids.NodeID, _ []byte) error {
			if !e.exchangeChanges(node) {
				return fmt.Errorf("the exchange of key changes with node %s failed", node)
			}
			return nil
		},
	}
}
