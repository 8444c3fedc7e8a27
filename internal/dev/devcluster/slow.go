package devcluster

import (
	"fmt"
	"io"
	"net/netip"
	"time"

	"github.com/spf13/pflag"

	"serafin.example/store/internal/dev/devcluster/nodesockets"
)

const (
	// defaultSlowDelay applies to a `slow` without flags.
	defaultSlowDelay           = 50 * time.Millisecond
	maxSlowDelay               = time.Minute
	maxBandwidthMbit           = 1_000_000
	minCPUPeriod, maxCPUPeriod = 100 * time.Millisecond, time.Minute
	// minCPUShare is a millisecond of minCPUPeriod, which is the resolution of timers.
	minCPUShare, fullCPUShare = 0.01, 1.0
	slowUsage                 = "slow NODE [--delay 50ms] [--bandwidth-mbit N] [--cpu-share 0.2] [--cpu-period 100ms]"
)

// slowdown is the state of `slow` of a member. It outlasts the member's process.
type slowdown struct {
	nodesockets.Limits
	cpu dutyCycle
}

var noSlowdown = slowdown{cpu: dutyCycle{fullCPUShare, minCPUPeriod}}

// NewSlowFlags returns the flags of `slow`, for a command that passes them on to ApplyFault.
func NewSlowFlags() *pflag.FlagSet { return new(slowdown).newFlagSet() }

func (s *slowdown) newFlagSet() *pflag.FlagSet {
	flags := pflag.NewFlagSet("slow", pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	flags.DurationVar(&s.Delay, "delay", s.Delay, "slow: delay of all that the node sends, and of all that it receives")
	flags.IntVar(&s.BandwidthMbit, "bandwidth-mbit", s.BandwidthMbit, "slow: cap of each direction in Mbit/s; 0 is no cap")
	flags.Float64Var(&s.cpu.share, "cpu-share", s.cpu.share, "slow: share of the time for which the node runs, from 0.01 to 1")
	flags.DurationVar(&s.cpu.period, "cpu-period", s.cpu.period, "slow: period of --cpu-share, from 100ms, the default, to 1m")
	return flags
}

// parseArguments changes the fields for which the arguments of `slow` have a flag, and returns NODE.
func (s *slowdown) parseArguments(arguments []string) (name string, err error) {
	flags := s.newFlagSet()
	switch err := flags.Parse(arguments); {
	case err != nil:
		return "", fmt.Errorf("%w; usage: %s", err, slowUsage)
	case flags.NArg() != 1:
		return "", fmt.Errorf("slow needs one node, not %q; usage: %s", flags.Args(), slowUsage)
	case s.Delay < 0 || s.Delay > maxSlowDelay:
		return "", fmt.Errorf("--delay %s is not between 0s and %s", s.Delay, maxSlowDelay)
	case s.BandwidthMbit < 0 || s.BandwidthMbit > maxBandwidthMbit:
		return "", fmt.Errorf("--bandwidth-mbit %d is not between 0 and %d", s.BandwidthMbit, maxBandwidthMbit)
	case !(s.cpu.share >= minCPUShare && s.cpu.share <= fullCPUShare):
		return "", fmt.Errorf("--cpu-share %g is not between %g and %g", s.cpu.share, minCPUShare, fullCPUShare)
	case s.cpu.period < minCPUPeriod || s.cpu.period > maxCPUPeriod:
		return "", fmt.Errorf("--cpu-period %s is not between %s and %s", s.cpu.period, minCPUPeriod, maxCPUPeriod)
	case flags.NFlag() == 0:
		s.Delay = defaultSlowDelay
	}
	return flags.Arg(0), nil
}

// slowNode applies the arguments of `slow`. It requires c.mutex.
func (c *Cluster) slowNode(arguments []string) error {
	changed := noSlowdown
	name, err := changed.parseArguments(arguments)
	if err != nil {
		return err
	}
	members, err := c.findMembers(name)
	if err != nil || members[0].Self.String() != name {
		return fmt.Errorf("slow needs witness or the name of a node in %s, not %q", c.GetFilePath(), name)
	}
	m := members[0]
	// Now that the member is known, the flags are applied to its present state.
	changed = m.slowdown
	if _, err := changed.parseArguments(arguments); err != nil {
		return err
	}
	if err := c.shaper.SetLimits(m.Self, changed.Limits); err != nil {
		return err
	}
	m.setSlowdown(changed)
	return nil
}

func (m *member) setSlowdown(changed slowdown) {
	if m.slowdown = changed; m.process != nil {
		m.process.setDutyCycle(changed.cpu)
	}
}

// healFaults ends all cuts, the hold and all slowdowns. It requires c.mutex.
func (c *Cluster) healFaults() error {
	c.proxy.Heal()
	for _, m := range c.members {
		m.setSlowdown(noSlowdown)
	}
	return c.shaper.ClearLimits()
}

// attachProcess makes child the process of m, and applies the member's slowdown. It requires c.mutex.
func (c *Cluster) attachProcess(m *member, child *process) {
	m.process = child
	child.setDutyCycle(m.slowdown.cpu)
	apiAddress, _ := netip.ParseAddrPort(m.APIListenAddress) // The witness has none.
	c.shaper.AddProcess(nodesockets.Process{
		ID: m.Self, Handle: child.command.Process, APIAddress: apiAddress,
		Suspend: child.suspendForSocketChange, Resume: func() { child.setSuspended(reasonSocketChange, false) },
	})
}

// detachProcess follows the exit of the process of m. It requires c.mutex.
func (c *Cluster) detachProcess(m *member) {
	m.process.setDutyCycle(noSlowdown.cpu)
	c.shaper.RemoveProcess(m.Self)
	m.process = nil
}
