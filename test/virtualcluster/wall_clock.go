package virtualcluster

import "time"

// SetWallOffset sets the wall clock that the processes of target compare with the others, from their next start on.
func (c *Cluster) SetWallOffset(target string, offset time.Duration) error {
	return c.changeMachines(target, func(m *machine) error {
		m.wallOffset = offset
		return nil
	})
}
