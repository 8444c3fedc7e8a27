package injector

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/dev/history"
)

const (
	// ownExecutable is the running program.
	ownExecutable = "/proc/self/exe"
	// OperatorDelay is the time for which a site that may need the operator is left to recover unaided.
	OperatorDelay = 8 * time.Second
)

// runCommand runs `serafin site recover` for kind history.Recover, `serafin witness confirm-disk` for history.ConfirmDisk,
// and `serafin site declare-destroyed` for history.Destroy.
func (i *Injector) runCommand(ctx context.Context, kind history.FaultKind, target string) error {
	if i.applyVirtualFault != nil {
		return errors.New("a program cannot reach a virtual cluster; call package admin instead")
	}
	arguments := map[history.FaultKind][]string{
		history.Recover:     {"site", "recover", target, "--confirm-data-loss"},
		history.ConfirmDisk: {"witness", "confirm-disk", "--confirm-newest-disks"},
		history.Destroy:     {"site", "declare-destroyed", target, "--confirm-data-loss"},
	}[kind]
	command := exec.CommandContext(ctx, cmp.Or(i.Executable, ownExecutable), append(arguments, "--cluster", filepath.Join(i.directory, clusterfile.Name))...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, bytes.TrimSpace(output))
	}
	return nil
}

// RequireCommand repeats the operator's command of kind history.Recover or history.ConfirmDisk until it succeeds, and
// records a recovery error after timeout.
func (i *Injector) RequireCommand(ctx context.Context, timeout time.Duration, kind history.FaultKind, target string) {
	defer i.startFault(kind, target)()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := retryProcedure(ctx, fmt.Sprintf("the command %s for %s", kind, target), func() error { return i.runCommand(ctx, kind, target) }); err != nil {
		i.recorder.AddRecoveryError(err)
	}
}

// IsWaiting reports that isRecovered accepts no status of site for OperatorDelay.
func (i *Injector) IsWaiting(ctx context.Context, site string, isRecovered func(client.SiteStatus) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, OperatorDelay)
	defer cancel()
	return i.recorder.WaitForStatus(ctx, site, isRecovered) != nil
}

// AreShardsWaiting reports that for OperatorDelay, shards of site are unavailable, or are in doubt until `serafin status`
// advises `serafin site recover`. A site with shards in doubt can be repaired and in_sync.
func (i *Injector) AreShardsWaiting(ctx context.Context, site string) bool {
	hasAllShards := func(status client.SiteStatus) bool { return status.ShardsUnavailable == 0 }
	hasNoDoubt := func(client.SiteStatus) bool { return i.recorder.FindDoubt(ctx, site) == "" }
	return i.IsWaiting(ctx, site, hasAllShards) || i.IsWaiting(ctx, site, hasNoDoubt) && i.recorder.IsRecoveryAdvised(ctx, site)
}
