package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/domain/envelope"
)

// listWriteCounter counts the writes of list rows, and discards all writes.
type listWriteCounter struct {
	Batch
	insertCount, deleteCount int
}

func (c *listWriteCounter) Insert(key, _ []byte) {
	if key[0] == prefixList {
		c.insertCount++
	}
}

func (c *listWriteCounter) Delete(key []byte) {
	if key[0] == prefixList {
		c.deleteCount++
	}
}

// The counts are those of release 0.2. Each envelope also has one row with the empty term.
func TestSharedAddressIsInsertedOnceAndDeletedOncePerPendingParty(t *testing.T) {
	p, create, void := newKeyedMachine(t, newSealKey("key")), newLifecycleAppend(0, 0), newLifecycleAppend(0, 1)
	create.Request.Parties = []*envelope.Party{{Id: "p1", Email: "ann@example.com", Order: 1}, {Id: "p2", Email: "Ann@example.com", Order: 1}}
	void.Request.Type, void.Request.PartyId = envelope.StepType_STEP_TYPE_VOID, ""
	counter := &listWriteCounter{Batch: newOverlay(p)}

	p.machine.applyCommand(counter, &Command{TimeUnixMicro: 1, Appends: []*Append{create}})
	require.Equal(t, 2, counter.insertCount)
	p.machine.applyCommand(counter, &Command{TimeUnixMicro: 2, Appends: []*Append{void}})
	require.Equal(t, 3, counter.deleteCount)
}
