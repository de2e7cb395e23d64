package fault_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/lab/verify/fault"
)

func TestAPlanFollowsFromItsSeed(t *testing.T) {
	kinds := fault.Kinds(true, true)
	plan := fault.Mixed(7, kinds, time.Hour, 1)
	slices.Reverse(kinds)
	require.Equal(t, plan, fault.Mixed(7, kinds, time.Hour, 1))
	require.NotEqual(t, plan, fault.Mixed(8, kinds, time.Hour, 1))
}

func TestAnHourHasEveryKindAndNoMoreThanFits(t *testing.T) {
	for seed := range uint64(50) {
		plan := fault.Mixed(seed, fault.Kinds(true, true), time.Hour, 1)
		require.LessOrEqual(t, plan.Length(), time.Hour)
		steps := slices.Concat(plan...)
		for _, kind := range fault.Kinds(true, true) {
			require.True(t, slices.ContainsFunc(steps, func(s fault.Step) bool { return s.Kind == kind }), "seed %d has no %s", seed, kind)
		}
		require.Len(t, plan.Surges(1000), len(plan[2]))
	}
}
