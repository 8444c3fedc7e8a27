package injector

import (
	"context"
	"math/rand/v2"

	"serafin.example/store/internal/dev/history"
)

// DestroySite wipes site, ends all cuts, declares the site destroyed, and starts it for its rebuild.
// A declaration that has not succeeded when ctx ends is recorded as a recovery error.
func (i *Injector) DestroySite(ctx context.Context, site string) error {
	commandContext := context.WithoutCancel(ctx)
	if err := i.ApplyCommands(commandContext, "wipe "+site); err != nil {
		return err
	}
	endDestruction := i.startFault(history.Destroy, site)
	if err := i.ApplyCommands(commandContext, "heal"); err != nil {
		return err
	}
	if err := retryProcedure(ctx, "the declaration that site "+site+" is destroyed", func() error { return i.runCommand(ctx, history.Destroy, site) }); err != nil {
		i.recorder.AddRecoveryError(err)
	}
	endDestruction()
	return i.ApplyCommands(commandContext, "start "+site)
}

// destroySiteThatIsAhead lets site accept writes in a link cut, and then destroys it.
func (s *schedule) destroySiteThatIsAhead(random *rand.Rand, site string) error {
	if err := s.ApplyCommands(context.WithoutCancel(s.loadContext), "cut "+site+" "+history.GetPeerSite(site)); err != nil {
		return err
	}
	history.Sleep(s.loadContext, drawDuration(random, 0, isolatedFaultDuration))
	return s.DestroySite(s.procedureContext, site)
}
