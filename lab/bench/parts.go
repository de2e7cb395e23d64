package bench

import (
	"context"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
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
	// The largest tenants of the whole fleet have the relays, and not the largest of each share.
	relayed, left := map[*fleet.Tenant]int{}, int(o.relayed*float64(len(whole.Hosts)))
	for _, t := range whole.Tenants {
		relayed[t] = min(left, len(t.Hosts))
		left -= relayed[t]
	}
	weight := pager.Weight(whole)
	share := whole.Share(o.part.number-1, o.part.of)
	if !o.fleet.Irregular {
		o.relayed = 0
		for _, t := range share.Tenants {
			o.relayed += float64(relayed[t]) / float64(len(share.Hosts))
		}
	}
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

// meet waits until every part has come to the same stage, and returns the second in which the last one did, which is the
// same for all. They tell each other through the system, which is all that they have in common.
func (r *run) meet(ctx context.Context, stage string) time.Time {
	came := time.Now().Truncate(time.Second)
	if r.part.of < 2 {
		return came
	}
	t := fleet.New(fleet.Config{Prefix: "bench", TenantLabel: r.fleet.Config.TenantLabel}).Tenants[0]
	name := []labels.Label{{Name: "__name__", Value: "bench_" + stage}, {Name: "part", Value: r.part.String()}}
	expr := fmt.Sprintf("max(bench_%s) and count(bench_%[1]s) == %d", stage, r.part.of)
	for agents.Sleep(ctx, time.Second/4) {
		encoder := agents.NewEncoder()
		now := time.Now().UnixMilli()
		encoder.AddPoint(name, now, float64(came.Unix()))
		r.client.Post(ctx, agents.Balanced, agents.Request{Tenant: t, Body: encoder.Finish(), Agent: "bench", Backfill: true, Timeout: queryTimeout})
		answer, _, _ := r.system.query(ctx, t, expr, panel.Range{Start: now, End: now, Step: 1000}, queryTimeout)
		if last, met := answer.Last(); met {
			return time.Unix(int64(last), 0)
		}
	}
	return came
}

// setTimetable fixes when every phase ends, so that the parts, and whoever does the harm on other machines, cannot drift
// apart. The file has a line for each scenario: when to do the harm and undo it in Unix time, its name, and its victims' places.
// That is a second into each phase, so that the requests which it breaks did not begin in the phase before.
func (r *run) setTimetable(met time.Time) error {
	if r.part.of == 0 {
		return nil
	}
	r.due = met.Add(2 * time.Second)
	if r.timetable == "" {
		return nil
	}
	var text strings.Builder
	from := r.due.Add(r.warmup + r.duration)
	for _, s := range r.plan {
		var victims []string
		for _, node := range r.victimsOf(s) {
			victims = append(victims, strconv.Itoa(node))
		}
		name, _, _ := strings.Cut(s.name, "=")
		fmt.Fprintln(&text, from.Unix()+1, from.Add(s.length).Unix()+1, name, strings.Join(victims, ","))
		from = from.Add(s.length + r.recovery)
	}
	return os.WriteFile(r.timetable, []byte(text.String()), 0o644)
}
