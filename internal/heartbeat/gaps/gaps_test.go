package gaps

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	start      = 1_800_000_000_000
	partitions = 4
)

// A world is one tenant on real shards. Each partition is led by a node of its own.
type world struct {
	t      *testing.T
	team   *tenant.Tenant
	nodes  []*node
	second int
	// silent has the sources that were called silent at the last sweep, and ever has how often each was.
	silent, ever  map[string]int
	names         map[uint32]string
	disagreements []Disagreement
}

type node struct {
	*world
	Leader
	sweeper  *Sweeper
	handlers map[rpc.Method]rpc.Handler
	down     bool
}

func (n *node) Self() rpc.NodeID                   { return rpc.NodeID(n.Partition) + 1 }
func (n *node) Handle(m rpc.Method, h rpc.Handler) { n.handlers[m] = h }

func (n *node) Call(ctx context.Context, to rpc.NodeID, _ rpc.Class, m rpc.Method, body []byte) ([]byte, error) {
	if n.nodes[to-1].down {
		return nil, rpc.ErrUnreachable
	}
	return n.nodes[to-1].handlers[m](ctx, n.Self(), body)
}

func newWorld(t *testing.T) *world {
	settings := tenant.Defaults()
	settings.Partitions = partitions
	w := &world{t: t, team: tenant.New("acme", settings, 1, partitions), ever: map[string]int{}, names: map[uint32]string{}}
	for p := range model.Partition(partitions) {
		sh, err := shard.New(shard.Config{}).Open(p, vfstest.NewMemory(), nil)
		require.NoError(t, err)
		t.Cleanup(sh.Close)
		n := &node{world: w, Leader: Leader{p, sh, watermark.New()}, handlers: map[rpc.Method]rpc.Handler{}}
		n.elect()
		w.nodes = append(w.nodes, n)
	}
	return w
}

// elect gives the partition a leader that knows nothing.
func (n *node) elect() {
	n.sweeper = New(Config{
		Leaders:  func() []Leader { return []Leader{n.Leader} },
		Tenant:   func(string) (*tenant.Tenant, bool) { return n.team, true },
		Replicas: func(p model.Partition) []rpc.NodeID { return []rpc.NodeID{rpc.NodeID(p) + 1} },
		Network:  n, Observe: func(d Disagreement) { n.disagreements = append(n.disagreements, d) },
	})
}

func (w *world) now() int64 { return start + int64(w.second)*1000 }

// put stores one point of some age. A source without a name is a rule.
func (w *world) put(source string, age int64, v float64, labels ...string) {
	l := model.FromStrings(labels...)
	s := model.Series{ID: model.NewHasher(1, "acme").ID(l), Labels: l, Points: []model.Point{{T: w.now() - age, V: v}}}
	from := shard.Origin{At: w.now(), Lasting: true, Sites: true}
	if source != "" {
		from.Via = model.SourceID(source)
		w.names[from.Via] = source
	}
	w.nodes[w.team.Layout.Route(s.ID, w.now())].Shard.Append("acme", from, []model.Series{s})
}

// scrape has each of some hosts send its load every 15 s, each at a second of its own.
func (w *world) scrape(source string, hosts int, age int64, labels ...string) {
	for i := w.second % 15; i < hosts; i += 15 {
		w.put(source, age, 1, append([]string{"__name__", "load", "host", fmt.Sprint(source, i)}, labels...)...)
	}
}

// pass calls send each second.
func (w *world) pass(seconds int, send func()) {
	for range seconds {
		w.second++
		for _, n := range w.nodes {
			tick := watermark.Tick{Now: w.now(), Version: 11, Heartbeats: []watermark.Heartbeat{{Intake: 1, Epoch: 1, At: w.now()}}}
			n.Watermark.Apply(tick.Encode(), n.Shard)
		}
		if send(); w.second%int(sweepEvery.Seconds()) == 0 {
			w.sweep()
		}
	}
}

func (w *world) sweep() {
	w.silent = map[string]int{}
	for _, n := range w.nodes {
		n.sweeper.sweepOnce(w.t.Context())
		for c, known := range n.sweeper.swept[n.Partition].unwitnessed {
			if known.silent {
				w.silent[w.names[c.Via]] = 1
			}
		}
	}
	for name := range w.silent {
		w.ever[name]++
	}
}

func (w *world) quiet() (count int) {
	for _, n := range w.nodes {
		for _, c := range n.sweeper.swept[n.Partition].senders {
			count += c.Quiet
		}
	}
	return count
}

// requireSilent also demands that every other gap has been believed.
func (w *world) requireSilent(sources ...string) {
	w.t.Helper()
	var silent []string
	for name := range w.silent {
		silent = append(silent, name)
	}
	require.ElementsMatch(w.t, sources, silent, "at %d s", w.second)
	if len(sources) == 0 {
		require.Zero(w.t, w.quiet(), "at %d s", w.second)
	}
}

func nothing() {}

func TestACutSiteIsSilentAndADeadHostIsBelieved(t *testing.T) {
	w := newWorld(t)
	w.pass(120, func() { w.scrape("eu", 6, 0); w.scrape("us", 6, 0) })
	require.Empty(t, w.ever)
	w.pass(45, func() { w.scrape("us", 5, 0) })
	w.requireSilent("eu")
	require.Empty(t, w.disagreements)
	w.pass(45, func() { w.scrape("us", 5, 0) })
	require.Equal(t, forGaps, w.disagreements[0].AwaitedFor, "this watermark has been told of no source")
	counted := len(w.disagreements)
	w.pass(60, func() { w.scrape("us", 5, 0) })
	require.Len(t, w.disagreements, counted)
	w.pass(21, func() { w.scrape("eu", 6, 0); w.scrape("us", 5, 0) })
	w.requireSilent()
	require.NotContains(t, w.ever, "us")
}

func TestHostsAndWitnessesCountInWhicheverPartitionTheyAre(t *testing.T) {
	for hosts := 2; hosts < 8; hosts++ { // Some partitions have one of them, and some none.
		for alive := range 2 {
			w := newWorld(t)
			w.pass(120, func() { w.scrape("eu", hosts, 0) })
			if w.pass(60, func() { w.scrape("eu", alive, 0) }); alive == 0 {
				w.requireSilent("eu")
			} else {
				w.requireSilent()
			}
		}
	}
}

func TestThereIsNoVerdictWithoutAllPartitions(t *testing.T) {
	w := newWorld(t)
	w.pass(120, func() { w.scrape("eu", 1, 0) })
	w.nodes[0].down = true
	w.pass(200, nothing)
	require.Equal(t, 1, w.quiet())
	w.nodes[0].down = false
	w.pass(18, nothing)
	w.requireSilent()
}

func TestANewLeaderFindsASilenceThatHadBegun(t *testing.T) {
	w := newWorld(t)
	w.pass(120, func() { w.scrape("eu", 6, 0) })
	w.pass(60, nothing)
	for _, n := range w.nodes {
		n.elect()
	}
	w.pass(30, nothing)
	w.requireSilent("eu")
}

func TestARuleIsNeitherAWitnessNorMissed(t *testing.T) {
	w := newWorld(t)
	record := func() { w.scrape("", 6, 15_000, "recorded", "yes") }
	w.pass(120, func() { w.scrape("eu", 6, 0); record() })
	w.pass(60, record)
	w.requireSilent("eu")
	w.pass(120, func() { w.scrape("eu", 6, 0) })
	w.requireSilent()
}

func TestStaleMarkersLeaveNoGap(t *testing.T) {
	w := newWorld(t)
	w.pass(120, func() { w.scrape("eu", 6, 0) })
	for i := range 6 {
		w.put("eu", -1, math.Float64frombits(value.StaleNaN), "__name__", "load", "host", fmt.Sprint("eu", i))
	}
	w.pass(120, nothing)
	w.requireSilent()
	require.Empty(t, w.ever)
}

func TestASenderThatIsAlwaysSlowIsNotOverdueUntilItStops(t *testing.T) {
	w := newWorld(t)
	w.pass(300, func() { w.scrape("cloud", 6, 180_000) })
	require.Empty(t, w.ever)
	w.pass(45, nothing)
	w.requireSilent("cloud")
}

func TestTheLastRequestOfABacklogIsNoWitness(t *testing.T) {
	w := newWorld(t)
	w.pass(120, func() { w.scrape("eu", 6, 0) })
	w.pass(60, nothing)
	w.put("eu", 59_000, 1, "__name__", "load", "host", "eu0")
	w.pass(15, nothing)
	w.requireSilent("eu")
}

func TestASenderUnderANewNameIsItsOwnWitness(t *testing.T) {
	w := newWorld(t)
	send := func(source string, hosts int) func() {
		return func() {
			for i := w.second % 15; i < hosts; i += 15 {
				w.put(source, 0, 1, "__name__", "load", "host", fmt.Sprint(i))
			}
		}
	}
	w.pass(120, send("old", 12))
	w.pass(60, send("new", 10))
	w.requireSilent()
}

func TestOneHalfOfAPairVouchesForTheOtherOnlyInOneSource(t *testing.T) {
	for second, silent := range map[string][]string{"a": nil, "b": {"b"}} {
		w := newWorld(t)
		half := func(source, name string) {
			for i := w.second % 15; i < 6; i += 15 {
				w.put(source, 0, 1, "__name__", "load", "host", fmt.Sprint(i), model.HalfLabel, name)
			}
		}
		w.pass(120, func() { half("a", "0"); half(second, "1") })
		w.pass(60, func() { half("a", "0") })
		w.requireSilent(silent...)
	}
}

func TestDeltasAreMissedUnlessTheyAreShared(t *testing.T) {
	for shared, silent := range map[bool][]string{false: {"eu"}, true: nil} {
		w := newWorld(t)
		count := func(source string, at int) {
			for i := 0; w.second%10 == at && i < 6; i++ {
				labels := []string{"__name__", "orders", "shop", fmt.Sprint(i), model.TemporalityLabel, "delta"}
				if !shared {
					labels = append(labels, "host", fmt.Sprint(source, i))
				}
				w.put(source, 0, 1, labels...)
			}
		}
		w.pass(120, func() { count("eu", 0); count("us", 5) })
		w.pass(60, func() { count("us", 5) })
		w.requireSilent(silent...)
	}
}

// Each series comes at random, every 20 s on average.
func TestIrregularSeriesAreSeldomTakenForASilence(t *testing.T) {
	for _, hosts := range []int{2, 3, 10} {
		w, random := newWorld(t), rand.New(rand.NewPCG(1, uint64(hosts)))
		longest, run := 0, 0
		w.pass(2*3600, func() {
			for i := range hosts {
				if random.IntN(20) == 0 {
					w.put("jobs", 0, 1, "__name__", "done", "host", fmt.Sprint(i))
				}
			}
			if run++; len(w.silent) == 0 {
				run = 0
			}
			longest = max(longest, run)
		})
		t.Logf("%d hosts: silent in %d of 1200 sweeps, for %d s at most", hosts, w.ever["jobs"], longest)
		require.Less(t, longest, 90, "a notice would be sent")
		w.pass(240, nothing)
		w.requireSilent("jobs")
	}
}

func TestOneOutageTeachesNoStep(t *testing.T) {
	w := newWorld(t)
	for range 2 {
		w.pass(120, func() { w.scrape("eu", 6, 0) })
		w.pass(39, nothing)
		w.requireSilent("eu")
		w.pass(300, nothing)
	}
}

func TestWhichSeriesAreOneHosts(t *testing.T) {
	up := func(job, instance string) []string {
		return []string{"__name__", "up", "job", job, "instance", instance}
	}
	system := func(instance string) []string { return []string{"__name__", "node_load1", "instance", instance} }
	for name, test := range map[string]struct {
		series  [][]string
		several bool
	}{
		"one host label":              {[][]string{{"host", "a", "pod", "1"}, {"hostname", "a", "pod", "2"}}, false},
		"two host labels":             {[][]string{{"host", "a"}, {"host", "b"}}, true},
		"one target":                  {[][]string{up("app", "a:80"), {"instance", "a:80"}}, false},
		"two names":                   {[][]string{up("app", "a:80"), up("db", "b:80")}, true},
		"two ports":                   {[][]string{up("app", "a:80"), up("db", "a:81")}, true},
		"and a system exporter":       {[][]string{up("app", "a:80"), up("node", "a:9100"), system("a:9100")}, false},
		"and two system exporters":    {[][]string{system("a:9100"), system("a:9101")}, true},
		"one job twice":               {[][]string{up("app", "a:80"), up("app", "a:81"), system("a:9100")}, true},
		"two hosts behind one target": {[][]string{{"host", "a", "instance", "g:80"}, {"host", "b", "instance", "g:80"}, {"instance", "g:80"}}, true},
		"no name":                     {[][]string{{"pod", "1"}}, true},
	} {
		for _, series := range [][][]string{test.series, reversed(test.series)} {
			var all hosts
			for _, labels := range series { // As if each were in a partition of its own.
				var one hosts
				one.add(model.FromStrings(labels...))
				all.merge(one)
			}
			require.Equal(t, test.several, all.areSeveral(), name)
		}
	}
}

func reversed[T any](s []T) []T {
	s = slices.Clone(s)
	slices.Reverse(s)
	return s
}
