package query_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
)

// Only the sort around a whole query has a plan, so the engine does one that is under another operator.
func TestAPlanSortsAsTheEngineDoes(t *testing.T) {
	simulate(t, func(w world) {
		d := dice{rand.New(rand.NewPCG(1, 0))}
		for i := range 300 {
			name := ""
			for range d.IntN(4) {
				name += d.of("a", "b-", "é", "0", "1", "01", "10", "9", "99999999999999999999")
			}
			v := append([]float64{math.NaN(), math.Inf(1), math.Inf(-1)}, d.NormFloat64())[min(i, 3)]
			l := model.FromStrings("__name__", "load", "host", fmt.Sprint("h", i), "name", name, "zone", d.of("z2", "z10"))
			w.Write("t", model.Series{Labels: l, Points: []model.Point{{T: epoch, V: v}}})
		}
		for _, expr := range []string{
			`sort(load)`, `sort_desc(load)`, `sort(max by (host) (load))`, `sort_by_label_desc(load)`,
			`sort_by_label(load, "name")`, `sort_by_label(load, "zone", "host")`, `sort_by_label_desc(load, "zone", "name")`,
		} {
			got, want := w.ask(expr), w.ask(expr+" unless none")
			require.Equal(w, query.Fused, got.Stats.Path)
			require.Contains(w, []query.Path{query.Mixed, query.Raw}, want.Stats.Path)
			require.Equal(w, want.Value.String(), got.Value.String(), expr)
		}
	})
}
