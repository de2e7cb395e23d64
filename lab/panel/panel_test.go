package panel_test

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/teststorage"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/lab/fleet"
	"github.com/harborlight/tidemark/lab/panel"
)

const origin, end = 1798804800000, 1798804800000 + 12*60_000

// stock answers panels with Prometheus's own storage and engine.
func stock(t *testing.T, f *fleet.Fleet) func(panel.Panel, panel.Range) promql.Matrix {
	store := teststorage.New(t)
	app := store.Appender(t.Context())
	for _, h := range f.Hosts {
		for s := range h.Scrapes(origin, end) {
			for slot := range fleet.Slot(fleet.SeriesPerHost) {
				if _, err := app.Append(storage.SeriesRef(0), s.Series(slot), s.T, s.Value(slot)); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
	require.NoError(t, app.Commit())
	engine := promqltest.NewTestEngine(t, false, 0, 1e7)
	return func(p panel.Panel, r panel.Range) promql.Matrix {
		q, err := engine.NewRangeQuery(t.Context(), store, nil, p.Query(),
			time.UnixMilli(r.Start), time.UnixMilli(r.End), time.Duration(r.Step)*time.Millisecond)
		require.NoError(t, err)
		matrix, err := q.Exec(t.Context()).Matrix()
		require.NoError(t, err)
		return matrix
	}
}

func answer(t *testing.T, m promql.Matrix) panel.Answer {
	body, err := json.Marshal(map[string]any{"status": "success", "data": map[string]any{"result": m}})
	require.NoError(t, err)
	a, err := panel.ParseAnswer(body)
	require.NoError(t, err)
	return a
}

func TestCheck(t *testing.T) {
	t.Run("regular", func(t *testing.T) { testCheck(t, false) })
	t.Run("irregular", func(t *testing.T) { testCheck(t, true) })
}

func testCheck(t *testing.T, irregular bool) {
	f := fleet.New(fleet.Config{Tenants: 2, Hosts: 30, Lifetime: 4 * time.Minute, TenantLabel: true, Irregular: irregular})
	f.Hosts[0].Silence(origin+60_000, origin+420_000)
	ask := stock(t, f)
	steps := panel.Range{Start: origin - 30_000, End: end, Step: 15_000}
	known := panel.Expectation{Origin: origin, Settled: end}
	board, rng := panel.NewGenerator(f), rand.New(rand.NewPCG(1, 2))

	t.Run("agrees with Prometheus", func(t *testing.T) {
		panels := []panel.Panel{panel.CountSeries(f.Tenants[0], "up", 200_001)}
		for class, n := range []int{150, 40, 15, 1, 1, 1} {
			for range n {
				panels = append(panels, board.Draw(panel.Classes()[class], rng))
			}
		}
		for _, p := range panels {
			require.NoError(t, p.Check(answer(t, ask(p, steps)), steps, known), p.Query())
		}
	})

	p := board.Draw(panel.Largest, rng)
	for name, damage := range map[string]func(promql.Matrix) promql.Matrix{
		"a series missing": func(m promql.Matrix) promql.Matrix { return m[1:] },
		"a series twice":   func(m promql.Matrix) promql.Matrix { return append(m, m[0]) },
		"a step missing":   func(m promql.Matrix) promql.Matrix { m[0].Floats = m[0].Floats[:len(m[0].Floats)-2]; return m },
		"steps reversed":   func(m promql.Matrix) promql.Matrix { slices.Reverse(m[0].Floats); return m },
		"a millionth less": func(m promql.Matrix) promql.Matrix { m[0].Floats[len(m[0].Floats)-2].F *= 1 - 1e-6; return m },
	} {
		t.Run("catches "+name, func(t *testing.T) {
			require.Error(t, p.Check(answer(t, damage(ask(p, steps))), steps, known))
		})
	}

	t.Run("lets unsettled steps be short", func(t *testing.T) {
		m := ask(p, steps)
		m[0].Floats = m[0].Floats[:len(m[0].Floats)-2]
		require.Error(t, p.Check(answer(t, m), steps, known))
		require.NoError(t, p.Check(answer(t, m), steps, panel.Expectation{Origin: origin, Settled: end - 15_000}))
	})
}

func TestMarkedAnswers(t *testing.T) {
	for body, marked := range map[string]bool{
		`{"status":"success","tidemark":{"complete":true}}`:    false,
		`{"status":"success","tidemark":{"complete":false}}`:   true,
		`{"status":"success","warnings":["incomplete: of 3"]}`: true,
		`{"status":"success","isPartial":true}`:                true,
	} {
		a, err := panel.ParseAnswer([]byte(body))
		require.NoError(t, err)
		require.Equal(t, marked, a.Incomplete, body)
	}
}
