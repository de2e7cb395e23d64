package bench

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/fleet"
	"github.com/harborlight/tidemark/lab/pager"
	"github.com/harborlight/tidemark/lab/panel"
)

// A part is one of several benchmarks that load the same system, each with a share of the fleet.
// The zero value is a benchmark that runs alone.
type part struct{ number, of int }

func (p *part) Type() string { return "I/N" }

func (p *part) String() string {
	if p.of == 0 {
		return ""
	}
	return fmt.Sprintf("%d/%d", p.number, p.of)
}

func (p *part) Set(text string) error {
	if _, err := fmt.Sscanf(text, "%d/%d", &p.number, &p.of); err != nil || p.number < 1 || p.number > p.of {
		return fmt.Errorf("the parts of three are 1/3, 2/3 and 3/3")
	}
	return nil
}

// takeShare returns the tenants that fall to this part, and cuts the rules and queries down to match.
func (o *options) takeShare(whole *fleet.Fleet) *fleet.Fleet {
	if o.part.of == 0 {
		return whole
	}
	weight := pager.Weight(whole)
	share := whole.Share(o.part.number-1, o.part.of)
	o.rules = int(math.Round(float64(o.rules) * pager.Weight(share) / weight))
	o.qps /= float64(o.part.of)
	return share
}

// prefix keeps the tenants that one part's scenarios add apart from the others'.
func (p *part) prefix(kind string) string {
	if p.of == 0 {
		return kind
	}
	return kind + strconv.Itoa(p.number)
}

// meet waits until every part has come to the same stage, so that their phases coincide.
// They tell each other through the system, which is all that they have in common.
func (r *run) meet(ctx context.Context, stage string) {
	if r.part.of < 2 {
		return
	}
	t := fleet.New(fleet.Config{Prefix: "bench", TenantLabel: r.fleet.Config.TenantLabel}).Tenants[0]
	name := []labels.Label{{Name: "__name__", Value: "bench_" + stage}, {Name: "part", Value: r.part.String()}}
	for agents.Sleep(ctx, time.Second/4) {
		encoder := agents.NewEncoder()
		now := time.Now().UnixMilli()
		encoder.AddPoint(name, now, 1)
		r.client.Post(ctx, agents.Balanced, agents.Request{Tenant: t, Body: encoder.Finish(), Agent: "bench", Backfill: true, Timeout: queryTimeout})
		answer, _, _ := r.system.query(ctx, t, "count(bench_"+stage+")", panel.Range{Start: now, End: now, Step: 1000}, queryTimeout)
		if met, _ := answer.Last(); int(met) >= r.part.of {
			return
		}
	}
}
