package bench

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/fleet"
	"github.com/harborlight/tidemark/lab/panel"
)

// intruders is a fleet beside the main one. Its tenants are numbered after that one's.
func (r *run) intruders(prefix string, first, tenants, hosts int, pointsPerSecond float64) *fleet.Fleet {
	cfg := fleet.Config{Seed: r.fleet.Config.Seed + 1, Prefix: r.part.prefix(prefix), Tenants: tenants, Hosts: max(hosts, tenants), TenantLabel: r.fleet.Config.TenantLabel}
	if pointsPerSecond > 0 {
		atOneSecond := 0.9 * float64(cfg.Hosts*fleet.SeriesPerHost)
		cfg.Interval = max(time.Millisecond, time.Duration(atOneSecond/pointsPerSecond*float64(time.Second)))
	}
	cfg.FirstNumber = len(r.fleet.Tenants) + first
	return fleet.New(cfg)
}

// noisyFleet is a tenant that misbehaves, with a fiftieth of the main fleet's series.
func (r *run) noisyFleet(culprit int, pointsPerSecond float64) *fleet.Fleet {
	return r.intruders("noisy", culprit, 1, len(r.fleet.Hosts)/50, pointsPerSecond)
}

func (r *run) noisyTenant(culprit int) *fleet.Tenant {
	return r.intruders("noisy", culprit, 1, 1, 0).Tenants[0]
}

// sharedTenant is a noisy tenant that has the same name in every part.
func (r *run) sharedTenant(culprit int) *fleet.Tenant {
	t := r.noisyTenant(culprit)
	t.ID = fmt.Sprint("bursting-", culprit)
	return t
}

func (r *run) fillNoisyTenant(ctx context.Context) error {
	if !slices.ContainsFunc(r.plan, func(s step) bool { return s.needs&history != 0 }) {
		return nil
	}
	return agents.Backfill(ctx, r.client, r.noisyFleet(0, 0), r.origin, time.Now().UnixMilli(), r.fillers, r.count)
}

// neighbours marks the tenants that share a partition with the noisy one.
func (r *run) neighbours(ctx context.Context, id string) ([]bool, error) {
	sharing := make([]bool, len(r.fleet.Tenants))
	if !r.system.tidemark {
		return sharing, nil
	}
	if err := r.system.configure(ctx, id, settings{}); err != nil {
		return nil, err
	}
	noisy, err := r.system.partitionsOf(ctx, id)
	if err != nil {
		return nil, err
	}
	return sharing, forEach(ctx, r.fleet.Tenants, func(ctx context.Context, t *fleet.Tenant) error {
		own, err := r.system.partitionsOf(ctx, t.ID)
		sharing[t.Index] = slices.ContainsFunc(own, func(p int) bool { return slices.Contains(noisy, p) })
		return err
	})
}

const burstBatch = 2000 // series

// burst is a bad deploy that puts a request's ID in a label, on so many hosts. Each refused batch is sent again
// until the scenario ends, and afterwards a sample of the acknowledged ones is looked for.
func (a *scenarioRun) burst(limits settings, hosts int) error {
	t := a.sharedTenant(a.culprit)
	if err := a.system.configure(a.ctx, t.ID, limits); err != nil {
		return err
	}
	began := time.Now()
	stored := make([]bool, max(1, int(3e6*min(a.scale, 1)/burstBatch)/max(1, a.part.of)))
	name := func(batch int) string { return fmt.Sprintf("%d-%d-%d", began.Unix(), a.part.number, batch) }
	var wg sync.WaitGroup
	for i := range stored {
		if !agents.Sleep(a.during, time.Until(began.Add(time.Minute*time.Duration(i)/time.Duration(len(stored))))) {
			break
		}
		wg.Go(func() { stored[i] = a.mint(t, name(i), hosts) })
	}
	wg.Wait()

	agents.Sleep(a.ctx, a.visibleLag)
	for i, ok := range stored {
		if !ok {
			continue
		}
		a.phase.Figures["series_acknowledged"] += burstBatch
		if i%25 == 0 {
			a.auditBatch(t, name(i), time.Since(began))
		}
	}
	return nil
}

func (a *scenarioRun) mint(t *fleet.Tenant, batch string, hosts int) bool {
	encoder := agents.NewEncoder()
	now := time.Now().UnixMilli()
	for i := range burstBatch {
		encoder.AddPoint([]labels.Label{
			{Name: "__name__", Value: "checkout_requests_total"}, {Name: "batch", Value: batch},
			{Name: "env", Value: "production"}, {Name: "host", Value: fmt.Sprint("checkout-", i%hosts)},
			{Name: "region", Value: "us-east-1"}, {Name: "request_id", Value: fmt.Sprintf("%s-%08x", batch, uint32(i)*0x9e3779b9)},
		}, now, 1)
	}
	request := agents.Request{Tenant: t, Body: encoder.Finish(), Agent: "burst", Timeout: 30 * time.Second}
	for {
		reply := a.client.Post(a.ctx, agents.Balanced, request)
		a.noteWrite(&a.noise, t, burstBatch, reply)
		if reply.Acknowledged() || !agents.Sleep(a.during, max(time.Second, reply.RetryAfter)) {
			return reply.Acknowledged()
		}
	}
}

func (a *scenarioRun) auditBatch(t *fleet.Tenant, batch string, age time.Duration) {
	began := time.Now()
	expr := fmt.Sprintf(`count(last_over_time(checkout_requests_total{batch=%q}[%ds]))`, batch, int(age.Seconds())+600)
	at := began.Add(-a.visibleLag).UnixMilli()
	answer, _, err := a.system.query(a.ctx, t, expr, panel.Range{Start: at, End: at, Step: 1000}, time.Minute)
	result, err := judge(answer, err, func() error {
		if n, _ := answer.Last(); n != burstBatch {
			return fmt.Errorf("%v of the %d series that were acknowledged", n, burstBatch)
		}
		return nil
	})
	a.audits.add(event{at: began.UnixNano(), took: time.Since(began), outcome: result}, fmt.Sprintf("%s: %v", expr, err))
}

func (a *scenarioRun) floodPoints(limits settings) error {
	f := a.noisyFleet(a.culprit, 10*fleet.PointsPerSecond(a.fleet.Hosts))
	if err := a.system.configure(a.ctx, f.Tenants[0].ID, limits); err != nil {
		return err
	}
	a.pour(a.during, f, throughRelays())
	return nil
}

// surge finds the highest ingest, or exceeds it.
func (a *scenarioRun) surge(sending context.Context) error {
	return a.surgeOf(sending, a.intruders("surge", len(a.plan)+1, 50, len(a.fleet.Hosts)/5, a.rate), throughRelays())
}

// surgeOfAgents never merges a backlog, so its requests stay small.
func (a *scenarioRun) surgeOfAgents() error {
	style := agents.VMAgent()
	style.Merges = false
	f := a.intruders("agents", len(a.plan)+51, 50, len(a.fleet.Hosts), a.rate)
	return a.surgeOf(a.during, f, agents.Config{Styles: []agents.Style{style}})
}

func throughRelays() agents.Config {
	return agents.Config{Relayed: 1, RelayHosts: 50, Styles: []agents.Style{agents.VMAgent()}}
}

func (a *scenarioRun) surgeOf(sending context.Context, f *fleet.Fleet, senders agents.Config) error {
	err := a.widen(f)
	if err == nil {
		a.pour(sending, f, senders)
	}
	return err
}

// widen gives a fleet's tenants many partitions, and no limits.
func (a *scenarioRun) widen(f *fleet.Fleet) error {
	return forEach(a.ctx, f.Tenants, func(ctx context.Context, t *fleet.Tenant) error {
		wide := ingestLimits(0)
		wide["partitions"] = min(64, a.partitions)
		return a.system.configure(ctx, t.ID, wide)
	})
}

// pour has senders deliver what a fleet scrapes during the scenario. If sending ends
// before they are done, they leave with their backlog. It then audits what was acknowledged.
func (a *scenarioRun) pour(sending context.Context, f *fleet.Fleet, senders agents.Config) {
	origin := time.Now().UnixMilli()
	client := agents.NewClient(agents.ClientConfig{URLs: a.system.writeURLs, Front: a.front, Token: a.token, Connections: 12_000, TLS: a.trust})
	defer client.Close()
	senders.Fleet = f
	senders.Client = client
	senders.From = origin
	senders.Observe = a.observer(&a.noise)
	relays := agents.New(senders)
	end, _ := a.during.Deadline()
	relays.StopAt(end.UnixMilli())
	sending, stop := context.WithCancel(sending)
	var running sync.WaitGroup
	running.Go(func() { _ = relays.Run(sending) })
	running.Go(func() { client.Watch(sending, a.servers.readyURLs()) })
	<-a.during.Done()
	a.phase.Figures["offered_points_per_second"] = round(fleet.PointsPerSecond(f.Hosts))
	a.phase.Figures["flood_backlog_seconds"] = round(backlogOf(relays, f).Seconds())
	for backlogOf(relays, f) > time.Since(end)+time.Second && agents.Sleep(sending, time.Second) {
	}
	stop()
	running.Wait()

	agents.Sleep(a.ctx, a.visibleLag)
	for _, t := range f.Tenants[max(0, len(f.Tenants)-5):] {
		a.audit(a.ctx, t, panel.Expectation{Origin: origin, Settled: relays.Settled(t)})
	}
}

// hugeQuery reads a sixth of a tenant's series for an hour.
func hugeQuery(t *fleet.Tenant, n int, window string) string {
	return fmt.Sprintf("sum by (zone, le) (quantile_over_time(0.%d, %s[%s]))", 500+n, t.Selector("http_request_duration_seconds_bucket", ""), window)
}

func (a *scenarioRun) floodQueries() error {
	t := a.noisyTenant(a.culprit)
	var wg sync.WaitGroup
	for n := range 64 {
		wg.Go(func() {
			for agents.Sleep(a.during, 10*time.Millisecond) {
				began := time.Now()
				steps := panel.Range{Start: began.Add(-time.Hour).UnixMilli(), End: began.UnixMilli(), Step: 15000}
				_, _, err := a.system.query(a.during, t, hugeQuery(t, n, "30m"), steps, a.upset)
				e := event{at: began.UnixNano(), took: time.Since(began)}
				if err != nil {
					e.outcome = refused
				}
				a.noise.add(e, fmt.Sprint(err))
			}
		})
	}
	wg.Wait()
	return nil
}

func (a *scenarioRun) floodRules() error {
	t := a.noisyTenant(a.culprit)
	for group := range 100 {
		var yaml strings.Builder
		fmt.Fprintf(&yaml, "name: flood-%d\ninterval: 10s\nrules:\n", group)
		for n := range 10 {
			fmt.Fprintf(&yaml, "- alert: Flood%d\n  expr: '%s < 0'\n", n, hugeQuery(t, group+100*n%499, "2h"))
		}
		if err := a.system.postRules(a.ctx, t.ID, yaml.String()); err != nil {
			return err
		}
	}
	<-a.during.Done()
	_, err := a.system.operate(a.ctx, http.MethodDelete, rulesPath, t.ID, "")
	return err
}
