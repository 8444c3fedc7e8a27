package node

import (
	"context"

	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/server/migration"
)

// waitForMinimumVersion reports whether the process may start. The end of ctx is no error.
func (e Environment) waitForMinimumVersion(ctx context.Context, process *config.Process, dataDirectory string) (bool, error) {
	err := migration.Member{FS: e.FS, Network: e.Network, Process: process, DataDirectory: dataDirectory}.WaitForMinimumVersion(ctx)
	if ctx.Err() != nil {
		return false, nil //nolint:nilerr // The process was told to stop.
	}
	return err == nil, err
}
