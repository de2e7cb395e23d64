package verify

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/lab/verify/delay"
	"github.com/harborlight/tidemark/lab/verify/fault"
	"github.com/harborlight/tidemark/lab/verify/world"
)

// setupCalls is how many tenants are set up at once.
const setupCalls = 32

// restartTakes is about how long a node needs to stop cleanly and be ready again, at any speed.
const restartTakes = 5 * time.Second

// prepare draws the plan, creates the tenants, and fixes the moment at which the world starts.
func (r *run) prepare(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	body, err := r.nodes.Insist(ctx, http.MethodGet, "/admin/partitions", "", nil)
	var partitions []json.RawMessage
	if err == nil {
		err = json.Unmarshal(body, &partitions)
	}
	if err != nil {
		return err
	}
	r.Partitions = len(partitions)
	if err := r.drawPlan(ctx); err != nil {
		return err
	}
	spec := r.spec()
	if spec.FromVersion8, err = r.beginsAtVersion8(ctx); err != nil {
		return err
	}
	if err := r.createTenants(ctx, world.New(spec)); err != nil {
		return err
	}
	spec.Start = time.Now().Add(time.Second).UnixMilli()
	r.world = world.New(spec)
	r.log.Info("starting", "seed", r.Seed, "nodes", r.Nodes, "partitions", r.Partitions, "tenants", len(r.world.Tenants),
		"hosts", len(r.world.Hosts), "series", len(r.world.Hosts)*r.world.SeriesPerHost, "rules", r.world.RuleCount(), "speed", r.Speed)
	return nil
}

func (r *run) drawPlan(ctx context.Context) error {
	usual := fault.Kinds(r.machines != nil, fault.HasEndpoint(ctx, r.nodes))
	possible := slices.Concat(usual, fault.OnRequest(r.machines != nil))
	if r.OldBinary != "" {
		possible = slices.Concat(possible, fault.OfUpgrade(), []fault.Kind{fault.FullStop})
	}
	wanted := r.Faults
	switch {
	case r.Scenario != "":
		r.plan = r.scenario.plan(r.Speed)
		r.Duration = r.plan.Length() + 30*time.Second/time.Duration(r.Speed)
		wanted = r.plan.Kinds()
		if r.OldBinary != "" {
			// Hosts must go on dying and breaching until the end, and each node restarts four times before it.
			r.Duration += time.Duration(4*r.Nodes) * restartTakes
		}
		if r.scenario.timed {
			r.Duration = max(r.plan.Length(), time.Minute/time.Duration(r.Speed)) + delay.After/time.Duration(r.Speed)
			possible = append(possible, fault.Around()...)
		}
	case wanted == nil:
		r.plan = fault.Mixed(r.Seed, usual, r.Duration, r.Speed)
		if !slices.Contains(possible, fault.Isolate) {
			r.log.Warn("no faults of network, disk or clock: they need `make build TAGS=faults`")
		}
	default:
		r.plan = fault.Mixed(r.Seed, wanted, r.Duration, r.Speed)
	}
	for _, kind := range wanted {
		if !slices.Contains(possible, kind) {
			return fmt.Errorf("%q is not among the faults that this cluster allows, %v; some need `make build TAGS=faults`, and some a cluster on this machine", kind, possible)
		}
	}
	return nil
}

func (r *run) spec() world.Spec {
	s := r.scenario.world
	s.Seed = r.Seed
	s.Speed = r.Speed
	s.Duration = r.Duration
	s.Prefix = "verify"
	s.Tenants = r.Load.Tenants
	s.Hosts = r.Load.Hosts
	s.SeriesPerHost = r.Load.SeriesPerHost
	s.Groups = r.Load.Groups
	s.Surges, s.Mishap = r.plan.Surges(s.Hosts), r.plan.Mishap()
	s.Varied = s.Varied || r.Varied
	s.Deleting = r.Delete
	s.Pairs = r.Pairs
	s.Unconfirmed = r.Unconfirmed
	for _, relay := range r.relays() {
		s.Relays = append(s.Relays, relay.name)
	}
	// Time to load the rules, and two windows more for the recording rules to get going.
	s.Warmup = 4*time.Second + time.Duration(max(s.Groups, s.Tenants))*20*time.Millisecond + time.Minute/time.Duration(r.Speed)
	if r.machines == nil { // it may hold the tenants of earlier runs
		s.Prefix += "-" + strconv.FormatInt(time.Now().Unix(), 36)
	}
	return s
}

// createTenants gives limits to the noisy tenant alone, so any other's refusal needs a fault to excuse it.
func (r *run) createTenants(ctx context.Context, w *world.World) error {
	var calls errgroup.Group
	calls.SetLimit(setupCalls)
	for i, t := range w.Tenants {
		settings := map[string]int{
			"partitions":                min(max(min(r.Partitions/4, 8), t.Series/15_000, 1), r.Partitions),
			"lateness_seconds":          int(w.Lateness.Seconds()),
			"retry_horizon_seconds":     int(w.Horizon.Seconds()),
			"max_series":                0,
			"max_new_series_per_second": 0,
			"max_points_per_second":     0,
		}
		if w.Unconfirmed {
			settings["confirm_seconds"] = 0
		}
		if r.scenario.narrow {
			settings["partitions"] = 1
		}
		if i == 0 && r.scenario.wide {
			settings["partitions"] = r.Partitions
		}
		// With an odd seed the surges meet limits, in proportion to the default ones; with an even seed, none.
		if series := r.Load.Hosts * r.Load.SeriesPerHost; t.Noisy && r.Seed%2 == 1 {
			settings["max_series"] = max(series*2/5, 3000)
			settings["max_new_series_per_second"] = max(series/250, 200)
			settings["max_points_per_second"] = max(series/10, 5000)
		}
		calls.Go(func() error {
			body, _ := json.Marshal(settings) // plain values
			_, err := r.nodes.Insist(ctx, http.MethodPut, "/admin/tenants/"+t.Name, "", body)
			return err
		})
	}
	return calls.Wait()
}

// loadRules must be done a window before the rules are armed, or a recording rule could miss its first one.
func (r *run) loadRules(ctx context.Context) error {
	w := r.world
	ctx, cancel := context.WithTimeout(ctx, w.Warmup-w.Interval-r.recorder.Now())
	defer cancel()
	return r.nodes.PutRules(ctx, w, "")
}

func (r *run) beginsAtVersion8(ctx context.Context) (bool, error) {
	if r.Scenario != "full-stop" {
		return false, nil
	}
	var status struct {
		ClusterVersion int `json:"cluster_version"`
	}
	body, err := r.nodes.Insist(ctx, http.MethodGet, "/admin/upgrade", "", nil)
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	return status.ClusterVersion <= 8, err
}
