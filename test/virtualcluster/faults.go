package virtualcluster

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/dev/devcluster"
	"serafin.example/store/internal/disk/space"
	"serafin.example/store/test/memnet"
)

// stopTimeout exceeds the time for which a node drains its requests.
const stopTimeout = 30 * time.Second

// machineFaults holds the commands of the form "NAME TARGET".
var machineFaults = map[string]func(*machine) error{
	"start":     (*machine).startProcess,
	"kill":      (*machine).killProcess,
	"terminate": (*machine).terminateProcess,
	"power-off": (*machine).cutPower,
	"snapshot":  (*machine).saveSnapshot,
	"wipe":      (*machine).wipeData,
	"rollback":  (*machine).rollBackData,
	"restore":   (*machine).restoreSnapshot,
	"unmount":   (*machine).unmountData,
	"remount":   (*machine).remountData,
	"resume":    func(m *machine) error { return m.setSlowdown(0) },
}

// slowdowns holds the commands of the form "NAME TARGET DELAY".
var slowdowns = map[string]func(*machine, time.Duration) error{"slow": (*machine).setSlowdown, "slow-disk": (*machine).setSyncDelay}

// ApplyFault applies a command of docs/testing.md, and returns once the fault is in force.
func (c *Cluster) ApplyFault(arguments ...string) error {
	command := strings.Join(arguments, " ")
	slog.Info("applying a fault", "command", command)
	words := slices.DeleteFunc(slices.Clone(arguments), func(word string) bool { return word == devcluster.OneWayFlag })
	isOneWay := len(words) < len(arguments)
	switch {
	case command == "heal":
		c.network.HealRoutes()
		return nil
	case command == "hold bulk":
		c.network.HoldBulk()
		return nil
	case len(words) == 3 && words[0] == "cut":
		return c.changeRoutes(words[1], words[2], isOneWay, c.network.CutRoute)
	case len(words) == 4 && words[0] == "delay":
		delay, err := time.ParseDuration(words[3])
		if err != nil {
			return err
		}
		return c.changeRoutes(words[1], words[2], isOneWay, func(route memnet.Route) { c.network.DelayRoute(route, delay) })
	case len(arguments) > 3 && arguments[0] == "slow":
		return c.limitInterfaces(arguments[1], arguments[2:])
	case len(arguments) == 3 && slowdowns[arguments[0]] != nil:
		delay, err := time.ParseDuration(arguments[2])
		if err != nil {
			return err
		}
		return c.changeMachines(arguments[1], func(m *machine) error { return slowdowns[arguments[0]](m, delay) })
	case len(arguments) == 3 && arguments[0] == "free-space":
		return c.changeMachines(arguments[1], func(m *machine) error { return m.setFreeSpace(arguments[2]) })
	case len(arguments) == 2 && arguments[0] == "stop":
		return c.stopProcesses(arguments[1])
	case len(arguments) == 2 && machineFaults[arguments[0]] != nil:
		return c.changeMachines(arguments[1], machineFaults[arguments[0]])
	}
	return fmt.Errorf("a virtual cluster has no fault %q; docs/testing.md lists its commands", command)
}

func (c *Cluster) findMachines(target string) ([]*machine, error) {
	machines := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return m.getName() != target && m.getSite() != target })
	if len(machines) == 0 {
		return nil, fmt.Errorf("target %q is not a, b, witness, or the name of a node", target)
	}
	return machines, nil
}

func (c *Cluster) changeMachines(target string, change func(*machine) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	machines, err := c.findMachines(target)
	for _, m := range machines {
		err = errors.Join(err, change(m))
	}
	return err
}

// findHostNames also accepts clientHostName.
func (c *Cluster) findHostNames(target string) (names []string, err error) {
	if target == clientHostName {
		return []string{target}, nil
	}
	machines, err := c.findMachines(target)
	for _, m := range machines {
		names = append(names, m.getName())
	}
	return names, err
}

func (c *Cluster) changeRoutes(fromTarget, toTarget string, isOneWay bool, change func(memnet.Route)) error {
	senders, fromErr := c.findHostNames(fromTarget)
	receivers, toErr := c.findHostNames(toTarget)
	for _, from := range senders {
		for _, to := range receivers {
			change(memnet.Route{From: from, To: to})
			if !isOneWay {
				change(memnet.Route{From: to, To: from})
			}
		}
	}
	return errors.Join(fromErr, toErr)
}

func (c *Cluster) stopProcesses(target string) error {
	var processes []*process
	err := c.changeMachines(target, func(m *machine) error {
		processes = append(processes, m.process)
		return m.terminateProcess()
	})
	if err != nil {
		return err
	}
	timeout := time.After(stopTimeout)
	for _, p := range processes {
		select {
		case <-p.ended:
		case <-timeout:
			return fmt.Errorf("process %s has not stopped within %s", p.label, stopTimeout)
		}
	}
	return c.changeMachines(target, (*machine).killProcess)
}

func (m *machine) killProcess() error {
	return m.endProcess(memnet.SilentToOtherSites, m.disk.cloneAfterWriteback)
}

func (m *machine) terminateProcess() error {
	m.process.cancel()
	return nil
}

func (m *machine) cutPower() error {
	m.bootNumber++
	return m.endProcess(memnet.SilentToAllSites, m.disk.cloneAfterPowerLoss)
}

func (m *machine) setSlowdown(delay time.Duration) error {
	err := m.setSyncDelay(delay)
	if err == nil {
		m.process.host.SetLimits(memnet.Limits{SendDelay: delay})
	}
	return err
}

func (m *machine) setSyncDelay(delay time.Duration) error {
	if delay < 0 {
		return fmt.Errorf("delay %s is negative", delay)
	}
	m.disk.extraSyncDuration.Store(int64(delay))
	return nil
}

// setFreeSpace takes a percentage of the reserve.
func (m *machine) setFreeSpace(percentage string) error {
	percent, err := strconv.ParseUint(strings.TrimSuffix(percentage, "%"), 10, 16)
	if err == nil {
		m.disk.usedBytes.Store(diskSize - min(space.GetReserveBytes(diskSize)*percent/100, diskSize))
	}
	return err
}

func (m *machine) saveSnapshot() (err error) {
	m.snapshot, err = m.disk.cloneAfterWriteback()
	return err
}

func (m *machine) wipeData() error {
	if err := m.killProcess(); err != nil {
		return err
	}
	return m.disk.RemoveAll(DataDirectory)
}

func (m *machine) rollBackData() error {
	if m.snapshot == nil {
		return fmt.Errorf("machine %s has no snapshot", m.getName())
	}
	if err := m.wipeData(); err != nil {
		return err
	}
	_, err := vfs.Clone(m.snapshot.MemFS, m.disk.MemFS, DataDirectory, DataDirectory)
	return err
}

// restoreSnapshot also rolls back the configuration directory with its anchor file, and reboots.
func (m *machine) restoreSnapshot() error {
	if m.snapshot == nil {
		return fmt.Errorf("machine %s has no snapshot", m.getName())
	}
	return errors.Join(m.cutPower(), m.replaceDisk(m.snapshot.cloneAfterWriteback))
}

func (m *machine) unmountData() error {
	if err := m.killProcess(); err != nil {
		return err
	}
	return m.disk.Rename(DataDirectory, unmountedDirectory)
}

func (m *machine) remountData() error {
	if err := m.wipeData(); err != nil {
		return err
	}
	return m.disk.Rename(unmountedDirectory, DataDirectory)
}
