// Package verify is Tidemark's fault test. It runs a real cluster under load,
// injects faults from a seed, records all that clients send and get back, and
// checks the record against each promise of docs/guarantees.md.
//
// It was written from the documents, without reading the server, and is a
// client like any other. Package world knows the right answers, client asks
// for them, fault does the harm, record writes it all down, and check judges.
package verify

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/verify/check"
	"github.com/harborlight/tidemark/lab/verify/client"
	"github.com/harborlight/tidemark/lab/verify/fault"
	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

// Config describes a run. Zero values take the defaults that the command's help gives.
type Config struct {
	Seed uint64
	// Scenario names one of Scenarios. Without it, faults are drawn from Faults, or from all kinds, for Duration.
	Scenario string
	Faults   []fault.Kind
	Duration time.Duration
	Speed    int
	Load     Load
	// Varied gives any run the hosts and rules of PageScenarios.
	Varied bool
	// Delete has series and ranges of them deleted throughout.
	Delete bool
	// Panels has a few tenants keep a dashboard open, if the load has any that are large enough.
	Panels bool
	// Items has dashboards, silences and the other things that a cluster keeps added, removed and listed throughout.
	Items bool
	// Pairs has every other tenant's hosts scraped by pairs of servers.
	Pairs bool
	// Unconfirmed gives every tenant a confirm_seconds of 0.
	Unconfirmed bool
	// Prometheus and VMAgent are the paths of real senders. Each that is given carries the points of one tenant.
	Prometheus, VMAgent string

	// These describe a cluster to start on this machine.
	Binary                             string
	Nodes, Partitions, Replicas, Zones int
	// OldBinary is the earlier release with which a scenario of an upgrade begins.
	OldBinary string
	// BlockDuration, unless 0, has points sealed so often. Bucket gives the cluster a folder for its blocks.
	BlockDuration time.Duration
	Bucket        bool
	// Swept has the nodes, which need the tag faults, serve writes as crowded ones do. It is an error if they then do not.
	Swept bool
	// Certificate is as in localcluster.Config. No other program that a run starts trusts it.
	Certificate string
	// URLs are instead the nodes of a running cluster, which must send its alerts to Listen.
	URLs   []string
	Listen string
	// Advertise is the address at which the nodes reach Listen, if that is not the same.
	Advertise string

	// Dir gets the record, the report, and the nodes' logs and disks.
	Dir      string
	Progress io.Writer `json:"-"`
}

// Load is how much the clients ask of the cluster.
type Load struct {
	Tenants, Hosts, SeriesPerHost int
	Groups                        int // of nine rules each
	QueriesPerSecond              int // of dashboards; as many again look for points just acknowledged
}

// Small is a load that a laptop carries.
func Small() Load {
	return Load{Tenants: 12, Hosts: 200, SeriesPerHost: 10, Groups: 12, QueriesPerSecond: 20}
}

// StandIn is a fraction of 5 million series, 1,000 tenants and 15,000 rules.
func StandIn(fraction float64) Load {
	part := func(n float64) int { return int(n*fraction + 0.5) }
	return Load{Tenants: max(part(1000), 2), Hosts: part(83_334), SeriesPerHost: 60, Groups: part(1667), QueriesPerSecond: max(part(50), 20)}
}

// hostsPerGroup is how many hosts it takes, shared out among tenants of all sizes, to give each group a rack.
const hostsPerGroup = 18

// Thinned is about so many series under the same tenants and rules. Hosts get fewer, and once the rules can spare no more, smaller.
func (l Load) Thinned(series int) Load {
	l.Hosts = max(series/l.SeriesPerHost, hostsPerGroup*l.Groups)
	l.SeriesPerHost = (series + l.Hosts/2) / l.Hosts
	return l
}

func (c Config) withDefaults() Config {
	c.Speed = cmp.Or(c.Speed, 5)
	c.Duration = cmp.Or(c.Duration, time.Minute)
	c.Load = cmp.Or(c.Load, Small())
	c.Nodes = cmp.Or(len(c.URLs), c.Nodes, 3)
	c.Partitions = cmp.Or(c.Partitions, 16)
	c.Replicas = cmp.Or(c.Replicas, 3)
	c.Listen = cmp.Or(c.Listen, "127.0.0.1:0")
	if c.Progress == nil {
		c.Progress = io.Discard
	}
	return c
}

// run is the state of one Run.
type run struct {
	Config
	scenario Scenario
	log      *slog.Logger
	receiver client.Receiver
	tap      client.Tap
	balancer *haproxy // nil unless the scenario has a real one
	outside  outside
	nodes    *client.Nodes
	machines *local // nil for a cluster elsewhere
	plan     fault.Plan
	world    *world.World
	recorder *recorder
}

// Run carries out a fault test. An error means that the test itself could not
// be carried out; what the cluster did wrong is in the report.
func Run(ctx context.Context, cfg Config) (check.Report, error) {
	scenario, err := findScenario(cfg.Scenario)
	if err != nil {
		return check.Report{}, err
	}
	r := &run{Config: scenario.shape(cfg).withDefaults(), scenario: scenario}
	if err := r.validate(); err != nil {
		return check.Report{}, err
	}
	if scenario.timed && len(r.URLs) > 0 {
		return check.Report{}, errors.New("a scenario of page delay starts its own cluster; leave out --url")
	}
	if err := os.MkdirAll(r.Dir, 0o755); err != nil {
		return check.Report{}, err
	}
	logFile, err := os.OpenFile(filepath.Join(r.Dir, "verify.log"), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
	if err != nil {
		return check.Report{}, fmt.Errorf("each run needs a directory of its own: %w", err)
	}
	defer logFile.Close()
	r.log = slog.New(slog.NewTextHandler(io.MultiWriter(logFile, r.Progress), nil))

	listener, err := net.Listen("tcp", r.Listen)
	if err != nil {
		return check.Report{}, err
	}
	routes := http.NewServeMux()
	routes.Handle("POST /api/v2/alerts", &r.receiver)
	routes.Handle("POST /from/{node}/api/v2/alerts", &r.receiver)
	routes.HandleFunc("POST /pages", r.receiver.ServePages)
	routes.Handle("POST /tap", &r.tap)
	r.outside.register(routes)
	server := &http.Server{Handler: routes, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }() // it ends with Close
	defer server.Close()

	return r.runAt(ctx, "http://"+cmp.Or(r.Advertise, listener.Addr().String()))
}

// runAt starts the cluster and the programs around it, which reach the test at the given URL, and carries the run out.
func (r *run) runAt(ctx context.Context, self string) (check.Report, error) {
	urls := r.URLs
	if len(urls) == 0 {
		if err := r.startLocal(ctx, self); err != nil {
			return check.Report{}, err
		}
		defer r.machines.cluster.Kill()
		urls = r.machines.cluster.URLs()
	}
	r.nodes = client.NewNodes(urls)
	defer r.nodes.Close()
	if r.Certificate != "" {
		if err := r.nodes.Trust(r.Certificate); err != nil {
			return check.Report{}, err
		}
	}
	stop, err := r.startPrograms(ctx, self+"/tap")
	defer stop()
	if err != nil {
		return check.Report{}, err
	}
	if err := r.prepare(ctx); err != nil {
		return check.Report{}, err
	}
	report, err := r.record(ctx, self)
	if err == nil && r.Swept {
		err = r.checkSwept(ctx)
	}
	return report, err
}

// outstays reports whether a node is to stay dead until it is replaced.
func (r *run) outstays() bool {
	return slices.Contains(r.Faults, fault.Outstay) || slices.Contains(r.scenario.plan(r.Speed).Kinds(), fault.Outstay)
}

func (c Config) validate() error {
	switch {
	case c.Speed < 1 || c.Speed > 10:
		return errors.New("the speed must be from 1 to 10")
	case c.Replicas > c.Nodes || (c.Replicas < 3 && c.Scenario != "single-node"):
		return errors.New("a fault test needs at least 3 replicas, and as many nodes, unless it is the scenario single-node")
	case (c.OldBinary != "") != isUpgrade(c.Scenario), c.OldBinary != "" && len(c.URLs) > 0:
		return errors.New("--scenario upgrade or full-stop and --old-binary go together, and start their own cluster")
	case c.Zones != 0 && c.Zones < c.Replicas:
		return errors.New("there must be as many zones as replicas")
	case c.Load.Tenants < 2 || c.Load.SeriesPerHost < 2 || c.Load.QueriesPerSecond < 1:
		return errors.New("the load needs at least 2 tenants, 2 series a host and 1 query a second")
	case c.Load.Tenants < 2+len(c.relays()):
		return errors.New("the load needs one more tenant for each real sender")
	}
	return nil
}

// record runs the test proper, and leaves its evidence in Dir.
func (r *run) record(ctx context.Context, self string) (check.Report, error) {
	file, err := os.Create(filepath.Join(r.Dir, "record.jsonl.zst"))
	if err != nil {
		return check.Report{}, err
	}
	defer file.Close()
	r.recorder, err = newRecorder(file, record.Begin{Version: record.Version, World: r.world.Spec, Replicas: r.Replicas, Scenario: r.Scenario}, r.log)
	if err != nil {
		return check.Report{}, err
	}
	r.receiver.Record(r.world, r.recorder)
	r.outside.begin(r.recorder, r.nodes)
	err = errors.Join(r.writeJSON("run.json", map[string]any{"Config": r.Config, "Plan": r.plan}), r.perform(ctx, self))
	report, closeErr := r.recorder.close()
	return report, errors.Join(err, closeErr, r.writeJSON("report.json", report))
}

func (r *run) writeJSON(name string, v any) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.Dir, name), append(text, '\n'), 0o644)
}

// perform takes the run through its phases.
func (r *run) perform(ctx context.Context, self string) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, abort := context.WithCancel(ctx)
	defer abort()
	background.Go(func() { r.watchNodes(ctx) })
	background.Go(func() { r.supervise(ctx, abort) })

	readers := client.NewReaders(r.world, r.nodes, r.recorder)
	senders := client.NewSenders(r.world, r.nodes, &r.tap, r.recorder, readers.Acked)
	var clients errgroup.Group
	sending, giveUp := context.WithCancel(ctx)
	defer giveUp()
	reading, stop := context.WithCancel(ctx)
	defer stop()
	clients.Go(func() error { senders.Run(sending, reading.Done()); return nil })
	clients.Go(func() error { readers.Run(reading, r.Load.QueriesPerSecond); return nil })
	clients.Go(func() error { readers.Delete(reading); return nil })
	if r.Panels {
		clients.Go(func() error { readers.RefreshPanels(reading); return nil })
	}
	clients.Go(func() error { client.RunControl(reading, r.world, r.nodes, r.recorder); return nil })
	items := client.NewItems(r.world, r.nodes, r.recorder)
	calm := make(chan struct{})
	if r.Items {
		clients.Go(func() error { return items.Run(reading, self+"/pages", calm) })
	}

	err := r.injectFaults(ctx)
	if err != nil {
		abort()
	}
	close(calm)
	r.enter(ctx, record.Calm)
	r.settle(ctx, senders, readers)
	r.enter(ctx, record.Drain)
	stop()
	defer time.AfterFunc(r.world.Horizon+time.Minute, giveUp).Stop()
	err = errors.Join(err, clients.Wait())
	r.enter(ctx, record.Audit)
	readers.Audit(ctx, senders)
	if r.Items {
		items.Audit(ctx)
	}
	if err == nil && ctx.Err() == nil && r.machines != nil && r.machines.backedUp {
		err = r.auditBackup(ctx, senders)
	}
	r.enter(ctx, record.Done)
	return err
}

// auditBackup restores the last backup onto a cluster of another shape, and reads everything back from there.
func (r *run) auditBackup(ctx context.Context, senders *client.Senders) error {
	spare, err := r.machines.startSpare(ctx)
	if err != nil {
		return err
	}
	defer spare.Kill()
	if r.Items {
		// A restore that leaves points out fails, and some of this tenant's have passed its retention since the backup.
		expiring := r.world.Prefix + "-" + string(record.Expiring)
		if err := r.machines.command(ctx, "tenant", "set", expiring, "retention_days=30", "--url", spare.Nodes[0].URL); err != nil {
			return err
		}
	}
	if err := r.machines.restore(ctx, spare.Nodes[0].URL); err != nil {
		r.recorder.Note(record.Event{Failure: &record.Failure{What: err.Error()}})
		return nil
	}
	r.enter(ctx, record.Restored)
	nodes := client.NewNodes(spare.URLs())
	defer nodes.Close()
	client.NewReaders(r.world, nodes, r.recorder).Audit(ctx, senders)
	return nil
}

func (r *run) enter(ctx context.Context, p record.Phase) {
	if ctx.Err() == nil {
		r.log.Info("phase", "at", r.recorder.Now().Round(time.Second/10), "phase", p)
		r.recorder.Note(record.Event{Phase: p})
	}
}

func (r *run) injectFaults(ctx context.Context) error {
	if err := r.loadRules(ctx); err != nil {
		return err
	}
	agents.Sleep(ctx, r.world.Warmup-r.recorder.Now())
	end := r.world.Warmup + r.world.Duration
	startBy := end
	if r.Scenario != "" {
		startBy += time.Hour // none of its steps may be left out
	}
	cfg := fault.Config{World: r.world, Nodes: r.nodes, Receiver: &r.receiver, Recorder: r.recorder, Log: r.log,
		Replicas: r.Replicas, BlockDuration: r.BlockDuration, OldBinary: r.OldBinary, NewBinary: r.Binary}
	if r.machines != nil {
		cfg.Machines = r.machines
	}
	if r.balancer != nil {
		cfg.Balancer = r.balancer
	}
	err := fault.NewInjector(cfg).Run(ctx, r.plan, startBy)
	if err == nil {
		agents.Sleep(ctx, end-r.recorder.Now())
	}
	return err
}

// settle waits until agents and alerts have caught up. The limit allows for a
// roll call, for a backlog that drains at twice real time, and for the holds that follow.
// A run that has failed already waits as long, or alerts that are merely due would be reported beside the real fault.
func (r *run) settle(ctx context.Context, senders *client.Senders, readers *client.Readers) {
	const rollCall = 10 * time.Minute
	calm := r.recorder.Now()
	holds := 4 * r.world.Horizon
	for r.recorder.Now() < calm+rollCall+holds+2*time.Minute && agents.Sleep(ctx, 500*time.Millisecond) {
		switch {
		case senders.Failing() > 0:
			if r.Delete && r.recorder.Now() > calm+r.world.Horizon {
				r.makeRoom(ctx, readers)
			}
		case r.recorder.caughtUp():
			return
		case r.recorder.Now() > calm+r.world.Horizon:
			r.releaseSurges(ctx)
		}
	}
}

// A hold is one reason why a tenant's alerts wait.
type hold struct{ Reason, Limit, Series string }

// surgeHolds returns the tenant that has surges, and its holds. There are none if no tenant has any, or no node answers.
func (r *run) surgeHolds(ctx context.Context) (name string, holds []hold) {
	tenant := r.world.Tenants[len(r.world.Tenants)-1]
	if !tenant.Noisy {
		return "", nil
	}
	var mark struct {
		HeldBy []hold `json:"held_by"`
	}
	body, err := r.nodes.Insist(ctx, http.MethodGet, "/api/v1/watermark", tenant.Name, nil)
	if err != nil || json.Unmarshal(body, &mark) != nil {
		return "", nil
	}
	return tenant.Name, mark.HeldBy
}

// releaseSurges does what an operator would after rolling a bad deploy back. Its series
// will never turn up, so if their intake has gone for good, they are awaited in vain.
func (r *run) releaseSurges(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	tenant, holds := r.surgeHolds(ctx)
	forLostNodes := []string{"roll_call", "source_silent", "lost_with_nodes"}
	if len(holds) == 0 || slices.ContainsFunc(holds, func(h hold) bool { return !slices.Contains(forLostNodes, h.Reason) }) {
		return
	}
	_, err := r.nodes.Insist(ctx, http.MethodPost, "/admin/tenants/"+tenant+"/release", "", nil)
	r.log.Info("released a roll call", "tenant", tenant, "error", err)
}

// makeRoom lifts max_series, as an operator would, if all that is stuck on it are series that the run itself has deleted.
// Those are new again, and a surge that has taken their room keeps it for 20 minutes at any speed.
func (r *run) makeRoom(ctx context.Context, readers *client.Readers) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	tenant, holds := r.surgeHolds(ctx)
	holds = slices.DeleteFunc(holds, func(h hold) bool { return h.Limit != "max_series" })
	if len(holds) == 0 || slices.ContainsFunc(holds, func(h hold) bool { return !readers.HasEnded(h.Series) }) {
		return
	}
	_, err := r.nodes.Insist(ctx, http.MethodPut, "/admin/tenants/"+tenant, "", []byte(`{"max_series":0}`))
	r.log.Info("lifted max_series for a deleted series", "tenant", tenant, "series", holds[0].Series, "error", err)
}

// watchNodes runs the load balancer's health check. On a cluster elsewhere, a node that fails it counts as faulty.
func (r *run) watchNodes(ctx context.Context) {
	r.nodes.Watch(ctx, max(time.Second/time.Duration(r.Speed), 200*time.Millisecond), func(node int, ready bool) {
		r.log.Info("node", "at", r.recorder.Now().Round(time.Second/10), "node", node, "ready", ready)
		if r.machines == nil {
			r.outside.health(node, ready)
		}
	})
}

// supervise ends the run if a node dies unbidden, and says now and then how it is going.
func (r *run) supervise(ctx context.Context, abort func()) {
	for tick := 1; agents.Sleep(ctx, time.Second); tick++ {
		if err := r.machines.crashed(); err != nil {
			r.recorder.Note(record.Event{Failure: &record.Failure{What: err.Error()}})
			abort()
		}
		if tick%60 == 0 {
			so := r.recorder.report()
			r.log.Info("so far", "at", r.recorder.Now().Round(time.Second), "points", so.Points, "refused", so.Refused, "queries", so.Reads,
				"windows", so.Windows, "longest_delay", so.LongestDelay.Round(time.Second), "tardy", so.Tardy, "broken", so.Broken)
		}
	}
}
