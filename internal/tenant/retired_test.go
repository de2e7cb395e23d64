package tenant

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetiredRulesStayBoundedAndCoverEveryEdit(t *testing.T) {
	r := rand.New(rand.NewPCG(2101, 0))
	var all, edits RetiredRules
	for i := range int64(600) {
		edit := RetiredRule{fmt.Sprint("m", r.IntN(1000)), time.Duration(r.IntN(100)), 10*i + r.Int64N(30)}
		if i == 100 {
			edit.Metric = strings.Repeat("m", 2*mostRetiredBytes)
		}
		all, edits = all.With(edit.At, map[string]time.Duration{edit.Metric: edit.Reach}), append(edits, edit)
		require.LessOrEqual(t, all.Bytes(), mostRetiredBytes)
		for _, e := range edits {
			covers := func(k RetiredRule) bool {
				return (k.Metric == "" || k.Metric == e.Metric) && k.Reach >= e.Reach && k.At >= e.At
			}
			require.True(t, slices.ContainsFunc(all, covers))
		}
	}
	isRecentAndNameless := func(k RetiredRule) bool { return k.Metric == "" && k.At > 5000 }
	require.False(t, slices.ContainsFunc(all, isRecentAndNameless), "old edits have raw series marked")
}
