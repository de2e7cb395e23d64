package insight

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/common/model"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	methodActive rpc.Method = "insight.active"
	methodStop   rpc.Method = "insight.stop"
	methodTop    rpc.Method = "insight.top"

	askTimeout = 3 * time.Second
	// maxTop bounds topN, and is how many queries each node offers for each ranking.
	maxTop = 200
)

// Routes returns the endpoints. Their answers are in VictoriaMetrics's formats.
func (t *Tracker) Routes() []rest.Route {
	return []rest.Route{
		{Pattern: "GET /api/v1/status/active_queries", Scope: rest.Read, Serve: t.listActive, TakesTenants: true},
		{Pattern: "DELETE /api/v1/status/active_queries/{id}", Scope: rest.Manage, Serve: t.stop, TakesTenants: true},
		{Pattern: "GET /api/v1/status/top_queries", Scope: rest.Read, Serve: t.listTop, TakesTenants: true},
	}
}

// askAll returns the answers of the nodes that coordinate queries, and a warning if some gave none.
func askAll[Answer any](ctx context.Context, cfg Config, m rpc.Method, request any) (answers []Answer, warnings []string) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	nodes := cfg.Nodes()
	for _, node := range nodes {
		calls.Go(func() {
			if answer, err := rpc.CallJSON[Answer](ctx, cfg.Network, node, rpc.Bulk, m, request); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers = append(answers, answer)
			}
		})
	}
	calls.Wait()
	if silent := len(nodes) - len(answers); silent > 0 {
		warnings = []string{fmt.Sprintf("incomplete: %d of %d nodes did not answer, so their queries are missing", silent, len(nodes))}
	}
	return answers, warnings
}

func (cfg Config) ownerOf(id string) owner { return owner{id, cfg.Catalog.Generation(id)} }

// An ActiveQuery is one that is under way. Its times are in milliseconds.
type ActiveQuery struct {
	ID       string  `json:"id"`
	Duration string  `json:"duration"`
	Seconds  float64 `json:"seconds"`
	Query    string  `json:"query"`
	Start    int64   `json:"start"`
	End      int64   `json:"end"`
	Step     int64   `json:"step"`
	// Token is the ID of the one that it was sent with.
	Token string `json:"token,omitempty"`
}

// Active is the answer of GET /api/v1/status/active_queries. The oldest query is first.
type Active struct {
	Status   string        `json:"status"`
	Data     []ActiveQuery `json:"data"`
	Warnings []string      `json:"warnings,omitempty"`
}

func (t *Tracker) listActive(w http.ResponseWriter, r *http.Request, id string) {
	parts, warnings := askAll[[]ActiveQuery](r.Context(), t.cfg, methodActive, t.cfg.ownerOf(id))
	all := append([]ActiveQuery{}, slices.Concat(parts...)...)
	slices.SortFunc(all, func(a, b ActiveQuery) int { return cmp.Compare(b.Seconds, a.Seconds) })
	rest.JSON(w, http.StatusOK, Active{"ok", all, warnings})
}

func (t *Tracker) serveActive(_ context.Context, _ rpc.NodeID, of owner) (found []ActiveQuery, _ error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for key, q := range t.active {
		if q.owner == of {
			seconds := (t.cfg.Clock.Mono() - q.began).Seconds()
			found = append(found, ActiveQuery{
				ID: fmt.Sprintf("%016X", key), Duration: fmt.Sprintf("%.3fs", seconds), Seconds: seconds,
				Query: q.text, Start: q.start, End: q.end, Step: q.step, Token: q.token,
			})
		}
	}
	return found, nil
}

type stopRequest struct {
	owner
	Key uint64 `json:"key"`
}

func (t *Tracker) stop(w http.ResponseWriter, r *http.Request, id string) {
	key, _ := strconv.ParseUint(r.PathValue("id"), 16, 64) // What is no ID is not found.
	stopped, warnings := askAll[bool](r.Context(), t.cfg, methodStop, stopRequest{t.cfg.ownerOf(id), key})
	switch {
	case slices.Contains(stopped, true):
		w.WriteHeader(http.StatusNoContent)
	case len(warnings) > 0:
		rest.Fail(w, http.StatusServiceUnavailable, "the query may be running on a node that does not answer; try again")
	default:
		rest.Fail(w, http.StatusNotFound, "tenant %s has no active query %.50q; it may have ended", id, r.PathValue("id"))
	}
}

func (t *Tracker) serveStop(_ context.Context, _ rpc.NodeID, request stopRequest) (bool, error) {
	t.mu.Lock()
	q := t.active[request.Key]
	t.mu.Unlock()
	if q == nil || q.owner != request.owner {
		return false, nil
	}
	q.stop(errStopped)
	return true, nil
}

// A TopQuery sums up the runs of one query over ranges of one length.
type TopQuery struct {
	Query        string  `json:"query"`
	RangeSeconds int64   `json:"timeRangeSeconds"`
	Count        int     `json:"count"`
	AvgSeconds   float64 `json:"avgDurationSeconds"`
	SumSeconds   float64 `json:"sumDurationSeconds"`
	SumPoints    int64   `json:"sumPoints"`
}

// Top is the answer of GET /api/v1/status/top_queries.
type Top struct {
	TopN          string     `json:"topN"`
	MaxLifetime   string     `json:"maxLifetime"`
	ByCount       []TopQuery `json:"topByCount"`
	ByAvgDuration []TopQuery `json:"topByAvgDuration"`
	BySumDuration []TopQuery `json:"topBySumDuration"`
	Warnings      []string   `json:"warnings,omitempty"`
}

type topRequest struct {
	owner
	Lifetime time.Duration `json:"lifetime"`
}

// totals has each query's, under a key with only its Query and RangeSeconds.
type totals map[TopQuery]TopQuery

func (all totals) add(q TopQuery) {
	key := TopQuery{Query: q.Query, RangeSeconds: q.RangeSeconds}
	sum := all[key]
	q.Count, q.SumSeconds, q.SumPoints = q.Count+sum.Count, q.SumSeconds+sum.SumSeconds, q.SumPoints+sum.SumPoints
	q.AvgSeconds = q.SumSeconds / float64(q.Count)
	all[key] = q
}

func (all totals) top(n int) Top {
	by := func(figure func(TopQuery) float64) []TopQuery {
		ranked := slices.SortedFunc(maps.Values(all), func(a, b TopQuery) int {
			return cmp.Or(cmp.Compare(figure(b), figure(a)), cmp.Compare(a.Query, b.Query), cmp.Compare(a.RangeSeconds, b.RangeSeconds))
		})
		return append([]TopQuery{}, ranked[:min(n, len(ranked))]...)
	}
	return Top{
		TopN:          strconv.Itoa(n),
		ByCount:       by(func(q TopQuery) float64 { return float64(q.Count) }),
		ByAvgDuration: by(func(q TopQuery) float64 { return q.AvgSeconds }),
		BySumDuration: by(func(q TopQuery) float64 { return q.SumSeconds }),
	}
}

func (t *Tracker) listTop(w http.ResponseWriter, r *http.Request, id string) {
	n, badN := strconv.Atoi(cmp.Or(r.FormValue("topN"), "20"))
	lifetime, badLifetime := model.ParseDuration(cmp.Or(r.FormValue("maxLifetime"), "10m"))
	if cmp.Or(badN, badLifetime) != nil || n < 1 {
		rest.Fail(w, http.StatusBadRequest, "topN must be a whole number above 0, and maxLifetime a duration such as 10m")
		return
	}
	parts, warnings := askAll[Top](r.Context(), t.cfg, methodTop, topRequest{t.cfg.ownerOf(id), time.Duration(lifetime)})
	all := totals{}
	for _, part := range parts {
		seen := map[TopQuery]bool{}
		for _, q := range slices.Concat(part.ByCount, part.ByAvgDuration, part.BySumDuration) {
			if !seen[q] {
				seen[q] = true
				all.add(q)
			}
		}
	}
	answer := all.top(min(n, maxTop))
	answer.MaxLifetime, answer.Warnings = time.Duration(lifetime).String(), warnings
	rest.JSON(w, http.StatusOK, answer)
}

func (t *Tracker) serveTop(_ context.Context, _ rpc.NodeID, request topRequest) (Top, error) {
	var own []finished
	since := t.cfg.Clock.Mono() - request.Lifetime
	t.mu.Lock()
	for _, kept := range [][]finished{t.quick.all, t.dear.all} {
		for i := range kept {
			if kept[i].owner == request.owner && kept[i].ended >= since {
				own = append(own, kept[i])
			}
		}
	}
	t.mu.Unlock()
	all := totals{}
	for _, f := range own {
		all.add(TopQuery{Query: f.text, RangeSeconds: f.rangeSeconds, Count: 1, SumSeconds: f.took.Seconds(), SumPoints: f.points})
	}
	return all.top(maxTop), nil
}
