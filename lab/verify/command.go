package verify

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/signal"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/lab/verify/check"
	"github.com/harborlight/tidemark/lab/verify/fault"
)

const about = `Verify starts a cluster, loads it, injects faults from a seed, records all that
its clients send and get back, and checks the record against each promise of
docs/guarantees.md. It fails if any was broken, and then keeps the record and the
nodes' logs and disks. Faults of network, disk and clock need a program built
with "make build TAGS=faults".

With --url it uses a running cluster instead, whose --alertmanager must be this
program's --listen address. You may kill its nodes or cut its network meanwhile:
a node counts as failed for as long as /-/ready does not say otherwise. Nodes can
stay ready on both sides of a split, so before one, name the smaller side:

  curl LISTEN/faults -d '{"nodes": [0, 1], "seconds": 30}'

Say so too when a node has joined, and before you remove one that is drained:

  curl LISTEN/nodes -d '{"url": "http://d:9400"}'
  curl -X DELETE LISTEN/nodes/1`

const examples = `  tidemark-lab verify
  tidemark-lab verify --seed 7 --faults kill,pause,wipe --duration 5m
  tidemark-lab verify --scenario lagging-partition --speed 1 --scale 1 --series 600000
  tidemark-lab verify --scenario quick-restart --prometheus bin/prometheus
  tidemark-lab verify --scenario upgrade --old-binary old/tidemark --speed 1
  tidemark-lab verify --scale 1 --speed 1 --nodes 6 --partitions 512 --duration 1h
  tidemark-lab verify --url http://a:9400,http://b:9400,http://c:9400 --listen :9093 --faults none`

// Command is "tidemark-lab verify".
func Command() *cobra.Command {
	var cfg Config
	var kinds []string
	var scale float64
	var series int
	cmd := &cobra.Command{
		Use: "verify", Short: "Check every promise while nodes crash, pause and are cut off", Long: about, Example: examples,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !cmd.Flags().Changed("seed") {
				cfg.Seed = rand.Uint64N(1e6)
			}
			if scale > 0 {
				cfg.Load = StandIn(scale)
			}
			if series > 0 {
				cfg.Load = cmp.Or(cfg.Load, Small()).Thinned(series)
			}
			for _, kind := range kinds {
				cfg.Faults = append(cfg.Faults, fault.Kind(kind))
			}
			if len(kinds) == 1 && kinds[0] == "none" {
				cfg.Faults = []fault.Kind{}
			}
			return runCommand(cmd, cfg)
		},
	}
	f := cmd.Flags()
	f.Uint64Var(&cfg.Seed, "seed", 0, "decides the load and the faults (default: a random one)")
	f.StringVar(&cfg.Scenario, "scenario", "", "play a fixed story instead of mixed faults; see \"verify list\"")
	f.StringSliceVar(&kinds, "faults", nil, "the kinds of fault to mix, or \"none\" (default: all)")
	f.DurationVar(&cfg.Duration, "duration", time.Minute, "for how long to mix faults")
	f.IntVar(&cfg.Speed, "speed", 0, "divides scrape and rule intervals, lateness, retry horizon and backoff; 1 is real life (default: 5, or 1 for a scenario of page delay)")
	f.BoolVar(&cfg.Varied, "varied", false, "replace pods, vary intervals and reorder backlogs, as the scenarios of page delay do")
	f.BoolVar(&cfg.Delete, "delete", false, "delete some series, or a range of them, every two seconds")
	f.BoolVar(&cfg.Pairs, "pairs", false, "have every other tenant's hosts scraped by two servers, of which one is often dead or late")
	f.BoolVar(&cfg.Unconfirmed, "no-confirmation", false, "give every tenant a confirm_seconds of 0, so that pages about missing data must meet their targets as they stand")
	f.BoolVar(&cfg.Panels, "panels", false, "keep refreshing a panel of a few tenants of 1,000 to 8,000 series, so that nodes reuse their answers")
	f.BoolVar(&cfg.Items, "items", false, "also add, remove and list dashboards, silences, alerts, rule groups, exemplars and tenants, and check usage and retention")
	f.StringVar(&cfg.Prometheus, "prometheus", "", "the path of a Prometheus, which then sends one tenant's points")
	f.StringVar(&cfg.VMAgent, "vmagent", "", "the path of a vmagent, which then sends one tenant's points")
	f.StringVar(&cfg.Binary, "binary", "", "the tidemark program to test, if it is not the one built with this")
	f.StringVar(&cfg.OldBinary, "old-binary", "", "the tidemark program of an earlier release, for the scenarios upgrade and full-stop")
	f.Float64Var(&scale, "scale", 0, "load as a fraction of 5 million series and 15,000 rules (default: 2,000 series)")
	f.IntVar(&series, "series", 0, "send about so many series instead, with the tenants and rules of --scale")
	f.IntVar(&cfg.Nodes, "nodes", 0, "nodes to start (default: 3, or the scenario's)")
	f.IntVar(&cfg.Partitions, "partitions", 0, "partitions of the cluster to start (default: 16, or the scenario's)")
	f.IntVar(&cfg.Replicas, "replicas", 0, "replicas of each partition (default: 3, or the scenario's)")
	f.IntVar(&cfg.Zones, "zones", 0, "zones to deal the nodes into (default: none, or the scenario's)")
	f.DurationVar(&cfg.BlockDuration, "block-duration", 0, "seal points into blocks this often (default: once an hour)")
	f.BoolVar(&cfg.Bucket, "bucket", false, "keep the blocks in a bucket, which is a folder beside the nodes' disks")
	f.StringSliceVar(&cfg.URLs, "url", nil, "every node of a running cluster")
	f.StringVar(&cfg.Listen, "listen", "127.0.0.1:0", "where to take alerts, as Alertmanager would")
	f.StringVar(&cfg.Advertise, "advertise", "", "where the pagers of --items reach this program (default: --listen)")
	f.StringVar(&cfg.Dir, "dir", "", "where to keep the evidence (default: a temporary directory, removed if all is well)")
	cmd.PersistentFlags().Bool("json", false, "print the report as JSON")
	cmd.MarkFlagsMutuallyExclusive("scenario", "faults")
	cmd.MarkFlagsMutuallyExclusive("scenario", "duration")
	cmd.AddCommand(listCommand(), recheckCommand())
	return cmd
}

func runCommand(cmd *cobra.Command, cfg Config) (err error) {
	ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	temporary := cfg.Dir == ""
	if temporary {
		cfg.Dir, err = os.MkdirTemp("", "tidemark-verify-")
		if err != nil {
			return err
		}
	}
	cfg.Progress = cmd.ErrOrStderr()
	report, err := Run(ctx, cfg)
	if err == nil || report.Elapsed > 0 {
		err = errors.Join(err, conclude(cmd, report))
	}
	if err != nil {
		return fmt.Errorf("%w\nThe seed was %d, and the evidence is in %s", err, cfg.Seed, cfg.Dir)
	}
	if temporary {
		return os.RemoveAll(cfg.Dir)
	}
	return nil
}

// conclude prints a report, and returns an error unless it passed.
func conclude(cmd *cobra.Command, report check.Report) error {
	show := report.Print
	if asJSON, _ := cmd.Flags().GetBool("json"); asJSON {
		show = func(w io.Writer) error { return json.NewEncoder(w).Encode(report) }
	}
	switch err := show(cmd.OutOrStdout()); {
	case err != nil:
		return err
	case len(report.Violations) > 0:
		return fmt.Errorf("the first to break was %s", report.Violations[0])
	case !report.Finished:
		return errors.New("the run was cut short")
	}
	return nil
}

func listCommand() *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the scenarios and the kinds of fault", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			w := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			for _, s := range append(Scenarios(), upgradeScenarios()...) {
				fmt.Fprintf(w, "%s\t%s\n", s.Name, s.Story)
			}
			fmt.Fprintln(w, "\nScenarios of page delay, which need HAProxy:")
			for _, s := range PageScenarios() {
				fmt.Fprintf(w, "%s\t%s\n", s.Name, s.Story)
			}
			fmt.Fprintln(w, "\nKinds of fault:", fault.Kinds(true, true))
			fmt.Fprintln(w, "Only if named:", fault.OnRequest(true))
			return w.Flush()
		},
	}
}

func recheckCommand() *cobra.Command {
	return &cobra.Command{
		Use: "recheck RECORD", Short: "Judge the record of an earlier run again", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			report, err := Recheck(file)
			if err != nil && report.Elapsed == 0 {
				return err
			}
			for _, v := range report.Violations {
				fmt.Fprintln(cmd.ErrOrStderr(), v)
			}
			return errors.Join(err, conclude(cmd, report))
		},
	}
}
