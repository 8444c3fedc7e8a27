package replicas

import (
	"fmt"
	"testing"

	"serafin.example/store/internal/verify/model/modeltest"
	"serafin.example/store/internal/verify/model/search"
)

var (
	walkBudget      = budget{appends: 2, elections: 5, backups: 3, restarts: 5, waivers: 2, repeatedQueries: 2}
	promotionBudget = budget{appends: 2, elections: 3, backups: 2, restarts: 3, waivers: 1, repeatedQueries: 1, promotions: 2}
)

func TestInvariantsHold(t *testing.T) {
	for name, bounds := range map[string]budget{
		"one restart":  modeltest.ChooseBounds(budget{appends: 1, elections: 2, restarts: 1, waivers: 1}, budget{appends: 1, elections: 2, backups: 1, restarts: 1, waivers: 1, repeatedQueries: 1}),
		"two restarts": modeltest.ChooseBounds(budget{appends: 1, elections: 1, restarts: 2, waivers: 1}, budget{appends: 1, elections: 1, restarts: 2, waivers: 2, repeatedQueries: 1}),
		"promotion":    modeltest.ChooseBounds(budget{appends: 1, elections: 1, restarts: 1, waivers: 1, promotions: 1}, budget{appends: 1, elections: 1, restarts: 2, waivers: 1, promotions: 1}),
		"no waiver":    modeltest.ChooseBounds(budget{elections: 1, restarts: 3}, budget{appends: 1, elections: 2, restarts: 2}),
	} {
		modeltest.RequireNoViolation(t, name, func() search.Result {
			return search.VisitAllStates(model{budget: bounds, size: groupSize{3 - bounds.promotions, 3}})
		})
	}
	modeltest.RequireNoViolation(t, "random", func() search.Result {
		return modeltest.WalkRandomly(model{budget: walkBudget, size: groupSize{3, 3}}, 30_000)
	})
	modeltest.RequireNoViolation(t, "random promotion", func() search.Result {
		return modeltest.WalkRandomly(model{budget: promotionBudget, size: groupSize{2, 3}}, 5_000)
	})
}

func TestMutationViolatesAnInvariant(t *testing.T) {
	for _, weakened := range mutations {
		modeltest.RequireViolation(t, string(weakened), model{walkBudget, weakened, groupSize{3, 3}}, model{budget: walkBudget, size: groupSize{3, 3}})
	}
	for _, weakened := range promotionMutations {
		modeltest.RequireViolation(t, string(weakened), model{promotionBudget, weakened, groupSize{2, 3}}, model{budget: promotionBudget, size: groupSize{2, 3}})
	}
}

func newLargeModel(size groupSize) model {
	return model{size: size, budget: budget{appends: 2, elections: 3, backups: 2, restarts: 3, waivers: 2, repeatedQueries: 1, promotions: size.replicaCount - size.voterCount}}
}

func TestInvariantsHoldInLargeGroups(t *testing.T) {
	for _, size := range []groupSize{{4, 4}, {5, 5}, {3, 4}, {4, 5}, {3, 5}} {
		name := fmt.Sprintf("%d to %d voters", size.voterCount, size.replicaCount)
		modeltest.RequireNoViolation(t, name, func() search.Result { return modeltest.WalkRandomly(newLargeModel(size), 2_000) })
	}
}

func TestMutationViolatesAnInvariantOfALargeGroup(t *testing.T) {
	for weakened, size := range map[mutation]groupSize{
		majorityReplacesMissingVoter: {5, 5}, answersAreUnordered: {5, 5}, onlyThirdVoterIsMissed: {3, 4}, learnerIgnoresLeader: {4, 5},
		halfOfFourVotersSuffices: {3, 5},
	} {
		mutated := newLargeModel(size)
		mutated.mutation = weakened
		modeltest.RequireViolation(t, string(weakened), mutated, newLargeModel(size))
	}
}
