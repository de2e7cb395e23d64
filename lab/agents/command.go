package agents

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harborlight/tidemark/lab/fleet"
)

type options struct {
	urls               []string
	token              string
	scale              float64
	fleet              fleet.Config
	relayed, pinned    float64
	fill, duration     time.Duration
	skew, incidentsGap time.Duration
}

// Command returns `tidemark-lab agents`.
func Command() *cobra.Command {
	var o options
	cmd := &cobra.Command{
		Use:   "agents",
		Short: "Send the points of simulated hosts",
		Long: `Sends the points of simulated hosts by remote write, batching and retrying as Prometheus,
vmagent, the OpenTelemetry Collector and Telegraf do. Every value follows from --seed.
Tenants are named team-0000 (the largest), team-0001 and so on.`,
		Example: "  tidemark-lab agents --url http://127.0.0.1:9400 --scale 0.01 --fill 1h",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			DefaultRelayed(cmd.Flags(), o.fleet, &o.relayed)
			return o.run(cmd.Context(), cmd.OutOrStdout())
		},
	}
	f := cmd.Flags()
	f.StringSliceVar(&o.urls, "url", []string{"http://127.0.0.1:9400"}, "the nodes, or whole remote write URLs, in which {tenant} is replaced")
	f.StringVar(&o.token, "token", "", "bearer token (default $TIDEMARK_TOKEN)")
	f.Float64Var(&o.scale, "scale", 0.002, "size of the fleet; 1 is 5 million series and 300,000 points a second")
	f.IntVar(&o.fleet.Tenants, "tenants", 0, "number of tenants (default 1,000 times --scale, at least 5)")
	f.Uint64Var(&o.fleet.Seed, "seed", 1, "what hosts and values follow from")
	f.DurationVar(&o.fleet.Interval, "interval", 15*time.Second, "time between scrapes")
	FleetFlags(f, &o.fleet, &o.relayed)
	f.Float64Var(&o.pinned, "pinned", 0, "fraction of the senders that know only one node")
	f.DurationVar(&o.skew, "skew", 0, "how far ahead the clock of every hundredth host is; negative for behind")
	f.DurationVar(&o.incidentsGap, "incidents", 0, "this often, a host of the largest tenant dies or fills its disk for three minutes")
	f.DurationVar(&o.fill, "fill", 0, "history to backfill first")
	f.DurationVar(&o.duration, "duration", 0, "stop after this long (default: at Ctrl-C)")
	return cmd
}

// FleetFlags adds the flags that say what kind of fleet it is. DefaultRelayed must follow their parsing.
func FleetFlags(f *pflag.FlagSet, cfg *fleet.Config, relayed *float64) {
	f.BoolVar(&cfg.Irregular, "irregular", false,
		"add long labels, churn, uneven times, failed scrapes, noisy values, and senders that split or shuffle a scrape")
	f.Float64Var(relayed, "relayed", 0.05, "fraction of the hosts that send through relays (0.5 with --irregular)")
}

// DefaultRelayed sets the default that depends on another flag.
func DefaultRelayed(f *pflag.FlagSet, cfg fleet.Config, relayed *float64) {
	if cfg.Irregular && !f.Changed("relayed") {
		*relayed = 0.5
	}
}

// WriteURLs adds Tidemark's remote write path to those URLs that have no path.
func WriteURLs(urls []string) []string {
	full := make([]string, len(urls))
	for i, url := range urls {
		full[i] = strings.TrimSuffix(url, "/")
		if strings.Count(full[i], "/") < 3 {
			full[i] += "/api/v1/write"
		}
	}
	return full
}

func (o options) run(ctx context.Context, out io.Writer) error {
	size := fleet.StandIn(o.scale)
	o.fleet.Hosts = size.Hosts
	if o.fleet.Tenants == 0 {
		o.fleet.Tenants = size.Tenants
	}
	if o.token == "" {
		o.token = os.Getenv("TIDEMARK_TOKEN")
	}
	if len(o.urls) == 0 || o.fleet.Interval < time.Millisecond {
		return fmt.Errorf("give at least one --url, and an --interval of 1ms or more")
	}
	f := fleet.New(o.fleet)
	client := NewClient(ClientConfig{URLs: WriteURLs(o.urls), Token: o.token})
	defer client.Close()
	fmt.Fprintf(out, "%d tenants, %d hosts, %d series, %.0f points/s\n",
		len(f.Tenants), len(f.Hosts), f.Series(), fleet.PointsPerSecond(f.Hosts))

	now := time.Now().UnixMilli()
	if err := Backfill(ctx, client, f, now-o.fill.Milliseconds(), now, 32, func(int) {}); err != nil {
		return err
	}
	var t counters
	cfg := Config{Fleet: f, Client: client, Relayed: o.relayed, Pinned: o.pinned, Observe: t.observe}
	if o.fill > 0 {
		cfg.From = now
	}
	cfg.Skew = func(h *fleet.Host) time.Duration {
		if h.Index%100 == 99 {
			return o.skew
		}
		return 0
	}

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if o.duration > 0 {
		defer time.AfterFunc(o.duration, cancel).Stop()
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { t.report(ctx, out) })
	if o.incidentsGap > 0 {
		wg.Go(func() { cueIncidents(ctx, f.Tenants[0], o.incidentsGap) })
	}
	return New(cfg).Run(ctx)
}

func cueIncidents(ctx context.Context, t *fleet.Tenant, gap time.Duration) {
	for i := 0; Sleep(ctx, gap); i++ {
		h := t.Hosts[i%len(t.Hosts)]
		from := time.Now().Add(time.Second)
		cue := h.Silence
		if i%2 == 1 {
			cue = h.Breach
		}
		cue(from.UnixMilli(), from.Add(3*time.Minute).UnixMilli())
	}
}

type counters struct {
	points, failures atomic.Int64
	lastFailure      atomic.Pointer[Reply]
}

func (t *counters) observe(a Attempt) {
	if a.Acknowledged() {
		t.points.Add(int64(a.Points))
		return
	}
	t.lastFailure.Store(&a.Reply)
	t.failures.Add(1)
}

func (t *counters) report(ctx context.Context, out io.Writer) {
	const seconds = 30
	for Sleep(ctx, seconds*time.Second) {
		line := fmt.Sprintf("%s  %d points/s acknowledged", time.Now().Format(time.TimeOnly), t.points.Swap(0)/seconds)
		if n := t.failures.Swap(0); n > 0 {
			last := t.lastFailure.Load()
			line += fmt.Sprintf(", %d attempts failed (the last with status %d: %s)", n, last.Status, last.Message)
		}
		fmt.Fprintln(out, line)
	}
}
