package replicas

import (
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
		modeltest.RequireNoViolation(t, name, func() search.Result { return search.VisitAllStates(model{budget: bounds}) })
	}
	modeltest.RequireNoViolation(t, "random", func() search.Result { return modeltest.WalkRandomly(model{budget: walkBudget}, 30_000) })
	modeltest.RequireNoViolation(t, "random promotion", func() search.Result { return modeltest.WalkRandomly(model{budget: promotionBudget}, 5_000) })
}

func TestMutationViolatesAnInvariant(t *testing.T) {
	for _, weakened := range mutations {
		modeltest.RequireViolation(t, string(weakened), model{walkBudget, weakened}, model{budget: walkBudget})
	}
	for _, weakened := range promotionMutations {
		modeltest.RequireViolation(t, string(weakened), model{promotionBudget, weakened}, model{budget: promotionBudget})
	}
}
