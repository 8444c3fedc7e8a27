package virtualcluster

import (
	"flag"
	"fmt"
	"io"
	"time"

	"serafin.example/store/test/memnet"
)

// limitInterfaces takes the flags of "slow TARGET FLAGS".
func (c *Cluster) limitInterfaces(target string, arguments []string) error {
	var limits memnet.Limits
	flags := flag.NewFlagSet("slow", flag.ContinueOnError)
	flags.SetOutput(io.Discard)
	flags.IntVar(&limits.BandwidthMbit, "bandwidth-mbit", 0, "")
	flags.DurationVar(&limits.PauseDuration, "pause", 0, "")
	flags.DurationVar(&limits.PausePeriod, "period", 0, "")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	if flags.NArg() > 0 || limits.BandwidthMbit < 0 || limits.PauseDuration < 0 || limits.PauseDuration > limits.PausePeriod {
		return fmt.Errorf("arguments %q must be flags without negative values, and --pause must not exceed --period", arguments)
	}
	return c.changeMachines(target, func(m *machine) error {
		m.process.host.SetLimits(limits)
		return nil
	})
}

// SetPackReadDuration delays each read of a file's bytes on the machines of target, until their processes end.
func (c *Cluster) SetPackReadDuration(target string, duration time.Duration) error {
	return c.changeMachines(target, func(m *machine) error {
		m.disk.packReadDuration.Store(int64(duration))
		return nil
	})
}
