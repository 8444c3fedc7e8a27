package search

import (
	"errors"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// counter adds 1 or 3 while its value is below 20. forbiddenValue violates its invariant.
type counter struct{ forbiddenValue int }

func (counter) NewInitialState() int                        { return 0 }
func (counter) ApplyAction(value *int, increment int)       { *value += increment }
func (counter) DescribeAction(value *int, _ int) string     { return strconv.Itoa(*value) }
func (counter) ClassifyAction(increment int) (int, float64) { return increment, 1 }

func (counter) ListActions(value *int, actions []int) []int {
	if *value >= 20 {
		return actions
	}
	return append(actions, 1, 3)
}

func (c counter) CheckInvariants(value *int) error {
	if *value == c.forbiddenValue {
		return errors.New("forbidden value")
	}
	return nil
}

func TestExhaustiveSearchFindsAShortestTrace(t *testing.T) {
	require.Equal(t, Result{StateCount: 23}, VisitAllStates(counter{forbiddenValue: -1}))
	require.Equal(t, []string{"3 3", "3 6", "3 9"}, VisitAllStates(counter{forbiddenValue: 9}).Trace)
}

func TestRandomWalksEndAtTheViolation(t *testing.T) {
	require.NoError(t, WalkRandomly(counter{forbiddenValue: -1}, 20, 1).Violation)
	result := WalkRandomly(counter{forbiddenValue: 9}, 20, 1)
	require.Error(t, result.Violation)
	require.Equal(t, result.Trace, ReplayTrace(counter{forbiddenValue: 9}, result.Trace).Trace)
	require.NoError(t, ReplayTrace(counter{forbiddenValue: -1}, result.Trace).Violation)
}
