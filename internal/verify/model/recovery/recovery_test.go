package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/verify/model/modeltest"
	"serafin.example/store/internal/verify/model/search"
)

func newBudget(faultCount, staleVerdictCount int) budget {
	return budget{
		creates: maxEnvelopeCount, steps: 12, detaches: 5, takeovers: 2, transfers: 1,
		faults: faultCount, sourceStops: 2, declarations: 1, staleVerdicts: staleVerdictCount, replacements: 2,
	}
}

// newPurgeBudget has fewer steps, so that the faults follow a purge in more walks.
func newPurgeBudget(faultCount int) budget {
	result := newBudget(faultCount, 0)
	result.creates, result.steps, result.purges = 2, 4, 2
	return result
}

// walkCount is the default number of random walks of each scenario.
const walkCount = 1500

// withdrawnCreateWalkCount finds the mutation of that scenario with any seed. walkCount finds it with half of the seeds.
const withdrawnCreateWalkCount = 10 * walkCount

// withdrawnCreate starts after site a has withdrawn a create that its backup holds as tentative.
var withdrawnCreate = model{budget: budget{creates: 2, detaches: 2, faults: 1}, prefix: []action{
	{actionCreate, ids.SiteA, 0}, {actionCreate, ids.SiteB, 0}, {actionBackUp, ids.SiteA, 0}, {actionDetach, ids.SiteB, 0}, {actionIngest, ids.SiteA, 0},
}}

// copiedInCut starts with a backup of site a that has neither a grant nor a private envelope.
var copiedInCut = model{budget: newBudget(2, 0), restoresWholeMachines: true, prefix: []action{
	{actionDetach, ids.SiteA, 0}, {actionLosePeer, ids.SiteA, 0}, {actionBackUp, ids.SiteA, 0}, {actionCreate, ids.SiteA, 0},
}}

// copiedWithPeerGrant is copiedInCut with a grant of site b.
var copiedWithPeerGrant = model{budget: newBudget(2, 0), restoresWholeMachines: true, prefix: []action{
	{actionDetach, ids.SiteA, 0}, {actionIngest, ids.SiteB, 0}, {actionConfirm, ids.SiteA, 0}, {actionGetGrant, ids.SiteA, grantFromPeer},
	{actionLosePeer, ids.SiteA, 0}, {actionBackUp, ids.SiteA, 0}, {actionCreate, ids.SiteA, 0},
}}

// copiedDuringReturn starts with a backup of site a that has an abandoned create, and lacks the Takeover of site b.
var copiedDuringReturn = model{budget: newBudget(2, 0), restoresWholeMachines: true, prefix: []action{
	{actionCreate, ids.SiteA, 0}, {actionIngest, ids.SiteB, 0}, {actionCreate, ids.SiteA, 1}, {actionDetach, ids.SiteB, 0}, {actionTakeOver, ids.SiteB, 0},
	{actionDetach, ids.SiteA, detachAbandoningCreates}, {actionBackUp, ids.SiteA, 0},
}}

// copiedBeforeTakeoverArrives is copiedDuringReturn without that create, so site b can mirror the Detach of site a.
var copiedBeforeTakeoverArrives = model{budget: newBudget(2, 0), restoresWholeMachines: true, prefix: []action{
	{actionCreate, ids.SiteA, 0}, {actionIngest, ids.SiteB, 0}, {actionDetach, ids.SiteB, 0}, {actionTakeOver, ids.SiteB, 0},
	{actionDetach, ids.SiteA, detachAbandoningCreates}, {actionIngest, ids.SiteB, 0}, {actionBackUp, ids.SiteA, 0},
}}

// copiedBeforeCut starts after site b has created a private envelope that its backup lacks.
var copiedBeforeCut = model{budget: newBudget(2, 0), prefix: []action{{actionBackUp, ids.SiteB, 0}, {actionDetach, ids.SiteB, 0}, {actionCreate, ids.SiteB, 0}}}

var scenarios = []struct {
	name      string
	model     model
	mutations []mutation
}{
	{"1 fault", model{budget: newBudget(1, 0)}, []mutation{replacedVoterIsForgotten, lostDiskIsForgotten, requestIsConfirmation}},
	{"2 faults", model{budget: newBudget(2, 0)}, nil},
	{"2 faults and exact proofs", model{budget: newBudget(2, 0), hasExactProofs: true}, mutations},
	{"3 faults", model{budget: newBudget(3, 0)}, []mutation{revokedTakeoverIsKept}},
	{"3 and 5 voters", model{budget: newBudget(3, 0), voterCounts: [2]int{3, 5}}, nil},
	{"4 and 5 voters", model{budget: newBudget(2, 4), voterCounts: [2]int{4, 5}}, nil},
	{"rollback", model{budget: newBudget(2, 4)}, append(rollbackMutations, outdatedDiskIsUnrefuted)},
	{"abandoned creates", model{budget: newBudget(2, 0), abandonsCreates: true}, []mutation{keptCreateIsReleased, mirroredCreateIsReleased, doubtfulTakeoverReleasesCreate}},
	{"whole machines", model{budget: newBudget(2, 0), restoresWholeMachines: true}, []mutation{peerDoubtIsIgnored, doubtIgnoresTakeover, doubtIgnoresTransfer}},
	{"forgotten confirmation", model{budget: newBudget(3, 0), restoresWholeMachines: true, prefix: forgottenConfirmation}, []mutation{rebootedSiteTakesOver}},
	{"copied before a cut", copiedBeforeCut, []mutation{uncomparedDiskIsTrusted, mergeIgnoresFormerVoter}},
	{"copied in a cut", copiedInCut, []mutation{doubtIgnoresCut}},
	{"copied with a peer grant", copiedWithPeerGrant, []mutation{doubtIgnoresCut}},
	{"copied during a return", copiedDuringReturn, nil},
	{"copied before a takeover arrives", copiedBeforeTakeoverArrives, nil},
	{"purges", model{budget: newPurgeBudget(2)}, []mutation{purgeIsNotMerged, purgeIsFinalAtOnce}},
	{"anchors", model{budget: newBudget(2, 0), hasAnchors: true}, anchorMutations},
	{"damaged disks", model{budget: newBudget(3, 0), damagesQuarantinedDisks: true}, []mutation{damagedSourceIsMergedLast}},
	{"destroyed terms", model{budget: newBudget(3, 0), damagesQuarantinedDisks: true, damageDestroysTerms: true}, []mutation{destroyedTermIsTrusted}},
}

func TestInvariantsHold(t *testing.T) {
	modeltest.RequireNoViolation(t, "withdrawn create", func() search.Result { return modeltest.WalkRandomly(withdrawnCreate, withdrawnCreateWalkCount) })
	for _, scenario := range scenarios {
		modeltest.RequireNoViolation(t, scenario.name, func() search.Result { return modeltest.WalkRandomly(scenario.model, walkCount) })
	}
}

func TestMutationViolatesAnInvariant(t *testing.T) {
	for _, scenario := range scenarios {
		for _, weakened := range scenario.mutations {
			mutated := scenario.model
			mutated.mutation = weakened
			modeltest.RequireViolation(t, string(weakened), mutated, scenario.model)
		}
	}
}

func TestDefaultWalksFindARestoredWithdrawnCreate(t *testing.T) {
	mutated := withdrawnCreate
	mutated.mutation = attachedSourceSkipsVoidedCreates
	result := modeltest.WalkRandomly(mutated, withdrawnCreateWalkCount)
	t.Log(result)
	require.ErrorContains(t, result.Violation, "restores the voided create")
}
