package shard

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
)

func TestReassignmentKeepsOnlyANameOfBoundedSize(t *testing.T) {
	p, create := newLimitedMachine(t, 100), newLifecycleAppend(0, 0)
	maxName := strings.Repeat("n", 1024)
	create.Request.Parties[0].Name, create.Request.Parties[1].Name = maxName+"n", "Bob"
	p.applyCommand(&Command{Appends: []*Append{create}})
	for index, step := range []struct{ partyID, name, expectedName string }{{"p1", "", ""}, {"p1", maxName, maxName}, {"p2", "", "Bob"}, {"p1", "", maxName}} {
		added := newLifecycleAppend(0, 2*index+1)
		request := added.Request
		request.Type, request.PartyId, request.Name, request.Email = envelope.StepType_STEP_TYPE_REASSIGN, step.partyID, step.name, "new@example.com"
		rejection := p.machine.decideWrite(ids.EnvelopeKey(added.EnvelopeKey), request, 0).rejection
		require.Equal(t, index == 0, rejection != nil && rejection.Code == problem.TooLarge)
		p.applyCommand(&Command{Appends: []*Append{added}})
		last := p.getLastStep(added.EnvelopeKey)
		require.EqualValues(t, index+1, last.Version)
		require.Equal(t, step.expectedName, last.Request.Name)
	}
}
