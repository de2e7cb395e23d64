package client

import (
	"context"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

// controlRacks bounds the control's load on the cluster.
const controlRacks = 128

// RunControl evaluates the rules that a gap would trip the way other systems
// do: a fixed delay after each window's end, on whatever data is there. The
// delay is the tenant's lateness, so it pages no later than Tidemark when all
// is well. A query that fails is skipped. RunControl returns when ctx ends.
func RunControl(ctx context.Context, w *world.World, nodes *Nodes, rec Recorder) {
	var wg sync.WaitGroup
	defer wg.Wait()
	for t, tenant := range w.Tenants[:min(len(w.Tenants), controlRacks)] {
		rack := tenant.Racks[0]
		step := w.Interval.Milliseconds()
		var conditions []string
		for _, rule := range world.GapRules() {
			conditions = append(conditions, fmt.Sprintf(`label_replace(%s, "rule", "%s", "", "")`, w.Condition(rule, rack), rule))
		}
		expr := strings.Join(conditions, " or ")
		wg.Go(func() {
			for window := w.Armed + int64(t)*7919%step; agents.Sleep(ctx, w.Offset(window)+w.Lateness-rec.Now()); window += step {
				if verdict, ok := evaluate(ctx, w, nodes, rack, expr, window); ok {
					rec.Note(record.Event{Control: &verdict})
				}
			}
		})
	}
}

func evaluate(ctx context.Context, w *world.World, nodes *Nodes, rack int, expr string, window int64) (record.Control, bool) {
	node := nodes.Pick()
	if node == record.NoNode {
		return record.Control{}, false
	}
	ctx, cancel := context.WithTimeout(ctx, max(w.Interval, 5*time.Second))
	defer cancel()
	r, err := nodes.query(ctx, node, w.Tenants[w.Racks[rack].Tenant].Name, "/api/v1/query", url.Values{"query": {expr}, "time": {unix(window)}})
	if err != nil {
		return record.Control{}, false
	}
	verdict := record.Control{Rack: rack, Window: window, Complete: r.Tidemark.Complete}
	for _, result := range r.Data.Result {
		if a, ok := alertOf(w, result.Metric["rule"], strconv.Itoa(rack), result.Metric["host"]); ok {
			verdict.Firing = append(verdict.Firing, a)
		}
	}
	return verdict, true
}
