// Package bench measures a Prometheus-compatible system under a fleet's whole load.
//
// A run fills some history, and then keeps agents, rules and dashboard readers going while it
// passes through phases: a steady one, and two for each scenario, during it and after it.
// Readers are an open loop: a query is timed from when it was due, however slow the ones
// before it were. Every answer is checked, and one that failed, was marked incomplete or was
// wrong counts as a timeout.
package bench

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/bench/account"
	"github.com/harborlight/tidemark/lab/fleet"
	"github.com/harborlight/tidemark/lab/pager"
	"github.com/harborlight/tidemark/lab/panel"
)

type options struct {
	// The load.
	scale      float64
	fleet      fleet.Config
	relayed    float64
	format     agents.Format
	rules      int
	ruleMix    pager.Mix
	incidents  int
	qps        float64
	mix        map[string]int
	span       time.Duration
	fill       time.Duration
	fillers    int
	writers    int
	warmup     time.Duration
	duration   time.Duration
	scenarios  []string
	upset      time.Duration
	recovery   time.Duration
	victim     int
	cpus       string
	dialect    bool
	noCache    bool
	visibleLag time.Duration

	// The history that comes before it.
	history                   time.Duration
	historySeries, deadSeries int

	// A cluster of its own.
	binary, data         string
	nodes, intakes, port int
	partitions, replicas int
	zones                int
	probes               bool
	serveArgs            []string
	security

	// Or a system that is running.
	urls, writeURLs, queryURLs []string
	part                       part
	frontHost, timetable       string
	auditAll                   bool
	token                      string
	pids                       []int
	processes, dataDirs        []string
	receiver                   string
	readyURLs                  []string
	killCommand, startCommand  string
	rulesDir, rulesCommand     string

	asJSON             bool
	jsonFile, profiles string
}

// Command returns `tidemark-lab bench`.
func Command() *cobra.Command {
	var o options
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Measure a cluster under ingest, alert rules and dashboards, checking every answer",
		Long: `Starts a cluster, fills its last hour, and then runs agents, alert rules and dashboard readers
together. At --scale 1 that is the stand-in for a production fleet: 5 million series, 300,000
points a second, 15,000 rules and 50 queries a second. It fails if an answer was wrong, or a page
false or missed.

On other machines, which it cannot reach, the scenarios kill, zone, lose, add and pause leave the
harm to you: do it when their phase begins, and undo it when that ends. --timetable says when that is.
With kill=120 or zone=180, the phase lasts so many seconds.

Each scenario gets a line of figures. writes_s, dashboards_s and windows_s say how long after its phase
those were as in the steady phase again. With recovered=0 one was not, within --recovery.

Scenarios, for --scenario:
` + describeScenarios(),
		Example: `  tidemark-lab bench --scale 0.05 --nodes 3 --duration 30s
  tidemark-lab bench --scenario kill,pause,burst --cpus 0-7
  tidemark-lab bench --history 720h --scale 0.05 --nodes 4 --partitions 8 --scenario upkeep,lose
  tidemark-lab bench --url http://a:9400,http://b:9400 --receiver 10.0.0.9:9093
  tidemark-lab bench --url http://a:9400,http://b:9400 --receiver 10.0.0.8:9093 --scale 10 --part 2/4
  tidemark-lab bench --write-url http://127.0.0.1:9090/api/v1/write --query-url http://127.0.0.1:9090 \
      --tenant-label --process prometheus --rules 0`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := o.complete(cmd.Flags()); err != nil {
				return err
			}
			defer collectSeldom(machineBytes())()
			report, err := benchmark(cmd.Context(), o, cmd.ErrOrStderr())
			if err != nil {
				return err
			}
			return errors.Join(o.publish(cmd, report), report.failure())
		},
	}
	cmd.AddCommand(account.SampleCommand(), account.MergeCommand())
	cmd.Flags().SortFlags = false
	o.loadFlags(cmd.Flags())
	o.targetFlags(cmd.Flags())
	return cmd
}

func (o *options) loadFlags(f *pflag.FlagSet) {
	f.Float64Var(&o.scale, "scale", 1, "fraction or multiple of the stand-in's hosts, tenants and rules")
	f.IntVar(&o.fleet.Tenants, "tenants", 0, "number of tenants (default 1,000 times --scale)")
	f.IntVar(&o.fleet.MaxHosts, "max-hosts", 0, "the most hosts in one tenant, so that one --part can send them all (default a fifth of the fleet)")
	f.IntVar(&o.rules, "rules", 0, "number of alert rules (default 15,000 times --scale)")
	f.Var(&o.ruleMix, "rule-mix", "thresholds (the default), or real, which adds Kubernetes-style joins, burn rates and recording rules")
	f.IntVar(&o.incidents, "incidents", 20, "how many hosts die during the run, and how many breach")
	f.Float64Var(&o.qps, "qps", 50, "dashboard queries a second")
	f.StringToIntVar(&o.mix, "mix", map[string]int{"host": 600, "service": 295, "tenant": 100, "largest": 5},
		"weights of the classes of query: host, service, tenant, large, largest, million")
	f.DurationVar(&o.span, "range", time.Hour, "what a dashboard shows, in 240 steps")
	f.BoolVar(&o.noCache, "no-cache", false, "have every step of every panel computed, by sending Cache-Control: no-store")
	f.DurationVar(&o.fleet.Interval, "interval", 15*time.Second, "time between scrapes; a shorter one raises the ingest")
	agents.FleetFlags(f, &o.fleet, &o.relayed)
	f.Var(&o.format, "format", "what agents send after the fill: remote-write-1 (the default), remote-write-2, otlp, otlp-json, otlp-grpc, influx or datadog")
	f.Uint64Var(&o.fleet.Seed, "seed", 1, "what hosts, values and rules follow from")
	f.DurationVar(&o.fill, "fill", time.Hour, "history to load first")
	f.DurationVar(&o.history, "history", 0, "first live through this much time on a fast clock, with a bucket, and measure long queries (needs TAGS=faults)")
	f.IntVar(&o.historySeries, "history-series", 10_000, "counters that are written throughout --history")
	f.IntVar(&o.deadSeries, "dead-series", 1_000_000, "series that come and go during --history")
	f.IntVar(&o.fillers, "fill-requests", 64, "requests under way at once while filling")
	f.IntVar(&o.writers, "write-requests", 0, "the most writes under way at once, in equal shares for the nodes (default three quarters of the limit on open files)")
	f.DurationVar(&o.warmup, "warmup", 0, "time under load before measuring (default 45s with rules, else 10s)")
	f.DurationVar(&o.duration, "duration", 2*time.Minute, "length of the steady phase")
	f.StringSliceVar(&o.scenarios, "scenario", nil, "what happens after the steady phase, one after another")
	f.DurationVar(&o.upset, "scenario-duration", time.Minute, "length of each scenario")
	f.DurationVar(&o.recovery, "recovery", 30*time.Second, "length of the phase after each scenario")
	f.IntVar(&o.victim, "victim", 1, "the node that suffers faults, or its place in --pids or --url; -1 if it is in neither")
	f.StringVar(&o.cpus, "cpus", "", "after the fill, confine the servers to these cores, such as 0-7, or each in turn to its own, such as 0-1/2-3/4 (needs taskset)")
	f.BoolVar(&o.asJSON, "json", false, "print JSON, not a table")
	f.StringVar(&o.jsonFile, "output", "", "also write the JSON to this file")
	f.StringVar(&o.profiles, "profiles", "", "save each phase's profiles in this folder: the first node's, or with --part those of a share of the nodes")
}

func (o *options) targetFlags(f *pflag.FlagSet) {
	f.IntVar(&o.nodes, "nodes", 6, "nodes to start")
	f.IntVar(&o.intakes, "intakes", 0, "how many of the first nodes take the writes and the dashboards (default all)")
	f.IntVar(&o.zones, "zones", 0, "divide them into so many zones, in order (default 3 if a scenario loses one)")
	f.BoolVar(&o.probes, "probes", false, "put them behind a load balancer, which they have as --external-url (default true with zone, surge and rolling)")
	f.StringVar(&o.binary, "binary", "", "the tidemark program that they run (default: the one beside this program)")
	f.StringVar(&o.data, "data", "", "where to keep their data during the run (default the temporary folder)")
	f.IntVar(&o.port, "port", 0, "their first port (default any free ones)")
	f.IntVar(&o.partitions, "partitions", 512, "their partitions")
	f.IntVar(&o.replicas, "replicas", 3, "copies of each point")
	f.StringArrayVar(&o.serveArgs, "serve-arg", nil, "one more argument for each of them")
	o.security.flags(f)

	f.StringSliceVar(&o.urls, "url", nil, "measure these running Tidemark nodes, which must not hold the fleet yet")
	f.StringSliceVar(&o.writeURLs, "write-url", nil, "or another system's remote write URLs; {tenant} and {n} become a tenant's ID and number")
	f.StringSliceVar(&o.queryURLs, "query-url", nil, "and what precedes its /api/v1/query_range, likewise")
	f.Var(&o.part, "part", "be one of N benchmarks that share the load and keep in step, each with some of the tenants and its own report")
	f.StringVar(&o.frontHost, "front", "", "the host of the nodes' --external-url, which is some part's --receiver; senders then seem to come through it")
	f.StringVar(&o.timetable, "timetable", "", "with --part, write to this file before the warm-up when each scenario begins and ends, and whom it befalls")
	f.BoolVar(&o.auditAll, "audit-all", false, "at the end, count the acknowledged points of one metric in every tenant, and not in a sample")
	f.StringVar(&o.token, "token", "", "bearer token (default $TIDEMARK_TOKEN)")
	f.IntSliceVar(&o.pids, "pids", nil, "the running system's processes, to meter")
	f.StringSliceVar(&o.processes, "process", nil, "or their names")
	f.StringSliceVar(&o.dataDirs, "data-dirs", nil, "its folders, to meter")
	f.StringVar(&o.receiver, "receiver", "127.0.0.1:0", "where to listen for alerts, in Alertmanager's place")
	f.StringSliceVar(&o.readyURLs, "ready-url", nil, "another system's health checks, one for each --write-url")
	f.StringVar(&o.killCommand, "kill-command", "", "a shell command that kills the running system's victim")
	f.StringVar(&o.startCommand, "start-command", "", "and one that starts it again, in the background")
	f.StringVar(&o.rulesDir, "rules-dir", "", "write the rules to files in this folder, for a system without the rules API")
	f.StringVar(&o.rulesCommand, "rules-command", "", "a shell command that makes it load them")
	f.BoolVar(&o.fleet.TenantLabel, "tenant-label", false, "tell tenants apart by a label, for a system without them")
	f.BoolVar(&o.dialect, "dialect", false, "check only counts of points, for a system whose rate and lookback differ from PromQL's")
	f.DurationVar(&o.visibleLag, "visible-after", 0, "how long an acknowledged point may stay invisible, for a system that buffers")
}

// complete fills in the defaults that depend on other flags.
func (o *options) complete(flags *pflag.FlagSet) error {
	size := fleet.StandIn(o.scale)
	o.fleet.Hosts, o.fleet.Tenants = size.Hosts, cmp.Or(o.fleet.Tenants, size.Tenants)
	o.token = cmp.Or(o.token, os.Getenv("TIDEMARK_TOKEN"))
	agents.DefaultRelayed(flags, o.fleet, &o.relayed)
	if !flags.Changed("rules") {
		o.rules = int(15000 * o.scale)
	}
	losesZone := slices.Contains(o.scenarios, "zone") || slices.Contains(o.scenarios, "surge")
	if !flags.Changed("zones") && losesZone {
		o.zones = defaultZones
	}
	if !flags.Changed("probes") {
		o.probes = losesZone || slices.Contains(o.scenarios, "rolling")
	}
	if !flags.Changed("warmup") {
		o.warmup = 10 * time.Second
		if o.rules > 0 {
			o.warmup = 45 * time.Second
		}
	}
	switch {
	case (len(o.writeURLs) == 0) != (len(o.queryURLs) == 0):
		return errors.New("--write-url and --query-url go together")
	case o.format != "" && len(o.writeURLs) > 0:
		return errors.New("another system can only be sent remote write 1: leave out --format")
	case o.format == agents.LineProtocol && (o.fleet.Irregular || o.rules > 0 || o.mix[string(panel.Million)] > 0):
		return errors.New("the line protocol has no stale markers, and no name such as up: " +
			"give --rules 0, and neither --irregular nor the class million")
	case o.history > 0 && (o.running() || o.history < minHistory || o.nodes < 3):
		return errors.New("--history needs at least 48h, and three or more nodes that the benchmark starts itself")
	case len(o.readyURLs) > 0 && len(o.readyURLs) != len(o.writeURLs):
		return errors.New("give as many --ready-url as --write-url, or none")
	case o.part.of > 0 && !o.running():
		return errors.New("--part needs a system that is running: give --url")
	case o.timetable != "" && o.part.of == 0:
		return errors.New("--timetable needs --part, which may be 1/1")
	case o.fleet.MaxHosts != 0 && o.fleet.MaxHosts*o.fleet.Tenants < o.fleet.Hosts:
		return fmt.Errorf("--max-hosts is too low for %d hosts in %d tenants", o.fleet.Hosts, o.fleet.Tenants)
	case o.part.of > o.fleet.Tenants:
		return errors.New("every part needs a tenant: give fewer parts, or more --tenants")
	case o.rules > 0 && len(o.writeURLs) > 0 && o.rulesDir == "":
		return errors.New("another system needs --rules-dir, or --rules 0")
	case o.rules > 0 && o.fill < time.Minute+3*o.fleet.Interval:
		return errors.New("the rules would page at once without history: give a longer --fill, or --rules 0")
	case o.fleet.Interval < time.Millisecond || o.span < time.Second || o.duration <= 0 || o.fillers < 1:
		return errors.New("--interval, --range, --duration and --fill-requests must be positive")
	}
	return o.completeSecurity()
}

// running reports whether the system was started by somebody else.
func (o *options) running() bool { return len(o.urls)+len(o.writeURLs) > 0 }

func (o *options) publish(cmd *cobra.Command, r *report) error {
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	if o.asJSON {
		fmt.Fprintf(cmd.OutOrStdout(), "%s\n", text)
	} else {
		r.print(cmd.OutOrStdout())
	}
	if o.jsonFile == "" {
		return nil
	}
	return os.WriteFile(o.jsonFile, append(text, '\n'), 0o644)
}
