package multiraft

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// StateDamage is a value with which a StateMachine panics if its stored keys are inconsistent. The process then
// ends, and after the next start the replica does not run but asks for quarantine. Other panics record nothing.
type StateDamage interface {
	DescribeStateDamage() string
}

// recordStateDamage must be deferred on the group's goroutine.
func (g *Group) recordStateDamage() {
	switch cause := recover().(type) {
	case nil:
	case StateDamage:
		reason := "the stored state is damaged: " + cause.DescribeStateDamage()
		err := g.host.options.DB.Set(g.keys.damage, []byte(reason), pebble.Sync)
		g.fail(errors.Join(fmt.Errorf("the next start will move this replica to the quarantine, because %s", reason), err))
	default:
		panic(cause)
	}
}

func (g *Group) loadDamageRecord() error {
	reason, err := NewKeyScanner(g.host.options.DB).getValue(g.keys.damage)
	if len(reason) > 0 {
		g.logger.Error("a replica does not run, and is quarantined and replaced", "reason", string(reason))
		g.quarantineReason.Store(new(string(reason)))
	}
	return err
}
