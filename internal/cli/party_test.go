package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
)

func TestIDThatIsAnAddressNamesNoOtherPerson(t *testing.T) {
	const ada, alan, grace = "ada@example.com", "alan@example.com", "grace@example.com"
	reassignAda := client.Step{Type: client.StepReassign, PartyID: ada, Email: alan}
	for name, test := range map[string]struct {
		firstEmail, secondEmail   string
		laterSteps                []client.Step
		expectedID, expectedError string
	}{
		"own address":                  {ada, grace, nil, ada, ""},
		"address of both parties":      {ada, ada, nil, ada, ""},
		"no address":                   {"", grace, nil, ada, ""},
		"address of the other party":   {alan, ada, nil, "", "the id of one party and the address of"},
		"reassigned":                   {ada, grace, []client.Step{reassignAda}, "", "no party has the address"},
		"reassigned without address":   {"", grace, []client.Step{reassignAda}, "", "no party has the address"},
		"address moved to other party": {ada, grace, []client.Step{reassignAda, {Type: client.StepReassign, PartyID: "p2", Email: ada}}, "p2", ""},
	} {
		create := client.Step{Type: client.StepCreate, Parties: []client.Party{{ID: ada, Email: test.firstEmail}, {ID: "p2", Email: test.secondEmail}}}
		id, err := findPartyID(getPartiesBeforeAction(&client.Record{Steps: append([]client.Step{create}, test.laterSteps...)}, ""), ada)
		if require.Equal(t, test.expectedID, id, name); test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError, name)
		}
	}
}
