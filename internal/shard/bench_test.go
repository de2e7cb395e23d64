package shard

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/batch"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/lab/fleet"
)

var (
	benchScale   = flag.Float64("scale", 1.0/16, "the part of the stand-in that BenchmarkNode's cluster takes; at 1 the node has 2.5 million series")
	benchTenants = flag.Int("tenants", 0, "how many tenants share it, if not the stand-in's number")
	benchHistory = flag.Duration("history", 70*time.Minute, "how long the node has run")

	benchIrregular = flag.Bool("irregular", false, "give BenchmarkNode the irregular fleet, whose relays split and shuffle scrapes")
)

const (
	scrapeInterval    = 15_000
	roundsPerSnapshot = 20
	idleTime          = 20 * 60_000
)

// A node holds the even half of a cluster's partitions, and takes a fleet's scrapes in simulated time.
type node struct {
	tb      testing.TB
	cfg     Config
	store   *Store
	fleet   *fleet.Fleet
	shards  []*nodeShard // by partition
	layouts [][]model.Partition
	hosts   []nodeHost
	round   int
	now     atomic.Int64

	snapshotting, compacting float64 // CPU nanoseconds
}

type nodeShard struct {
	sync.Mutex
	*Shard
	state []byte
}

type nodeHost struct {
	*fleet.Host
	generation int64
	ids        [fleet.SeriesPerHost]model.SeriesID
	requests   [fleet.SeriesPerHost]uint16 // is the same for the slots that are sent together
	slots      []uint8                     // those of this node, by request
}

func newNode(tb testing.TB, cfg Config, f *fleet.Fleet, partitions int, dir vfs.FS) *node {
	n := &node{tb: tb, fleet: f, shards: make([]*nodeShard, partitions)}
	n.now.Store(start)
	cfg.Clock = n
	if cfg.Blocks == nil {
		cfg.Blocks, _ = newBlockStore(tb, dir, nil)
	}
	n.cfg, n.store = cfg, New(cfg)
	n.store.KeepSpare(true)
	for p := 0; p < partitions; p += 2 {
		require.NoError(tb, dir.MkdirAll(fmt.Sprint(p)))
		sh, err := n.store.Open(model.Partition(p), vfs.Sub(dir, fmt.Sprint(p)), nil)
		require.NoError(tb, err)
		n.shards[p] = &nodeShard{Shard: sh}
	}
	tb.Cleanup(func() { n.eachShard(func(_ int, sh *nodeShard) { sh.Close() }) })
	rng := rand.New(rand.NewPCG(1, 2))
	for _, t := range f.Tenants {
		width := 8
		for width*2*len(f.Tenants[0].Hosts) <= partitions*len(t.Hosts) {
			width *= 2
		}
		var layout []model.Partition
		for _, p := range rng.Perm(partitions)[:min(width, partitions)] {
			layout = append(layout, model.Partition(p))
		}
		n.layouts = append(n.layouts, layout)
	}
	n.hosts = make([]nodeHost, len(f.Hosts))
	for i, h := range rng.Perm(len(f.Hosts)) {
		n.hosts[i] = nodeHost{Host: f.Hosts[h], generation: -1, slots: make([]uint8, fleet.SeriesPerHost)}
	}
	return n
}

func (n *node) Now() time.Time      { return time.UnixMilli(n.now.Load()) }
func (n *node) Mono() time.Duration { return time.Duration(n.now.Load()) * time.Millisecond }

func inParallel(count int, f func(i int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < count; i = int(next.Add(1)) - 1 {
				f(i)
			}
		})
	}
	workers.Wait()
}

func (n *node) eachShard(f func(p int, sh *nodeShard)) {
	inParallel((len(n.shards)+1)/2, func(i int) { f(2*i, n.shards[2*i]) })
}

// route spreads a target over two of its tenant's partitions, as tenant.Layout does.
func (n *node) route(t *fleet.Tenant, id model.SeriesID) model.Partition {
	layout := n.layouts[t.Index]
	return layout[(int(id.TargetHash())*len(layout)>>16+int(id.Hi>>32%2))%len(layout)]
}

// queueOf stands for the relays of an irregular fleet: a quarter of its hosts have their series dealt out to as many as
// eight queues.
func (h *nodeHost) queueOf(slot uint8) int {
	if !*benchIrregular || h.Index%4 != 0 {
		return 0
	}
	return int(slot) % (1 + h.Index/4%8)
}

// arrange puts a host's slots in the order in which they are sent. Another quarter of an irregular fleet shuffles them.
func (n *node) arrange(h *nodeHost, isNew bool) {
	shuffles := *benchIrregular && h.Index%4 == 1
	if shuffles {
		rand.Shuffle(len(h.slots), func(i, j int) { h.slots[i], h.slots[j] = h.slots[j], h.slots[i] })
	}
	if shuffles || isNew {
		slices.SortStableFunc(h.slots, func(a, b uint8) int { return int(h.requests[a]) - int(h.requests[b]) })
	}
}

// A request is the part of one scrape that goes to one partition.
type request struct {
	to     *nodeShard
	tenant string
	batch  []model.Series
}

// scrape gives send the requests of some hosts in the next round. They are reused afterwards.
func (n *node) scrape(hosts []nodeHost, send func(request)) {
	var values [fleet.SeriesPerHost]float64
	var points [fleet.SeriesPerHost]model.Point
	var batch []model.Series
	for i := range hosts {
		h := &hosts[i]
		for s := range h.Scrapes(n.now.Load(), n.now.Load()+scrapeInterval) {
			var all [fleet.SeriesPerHost]model.Labels
			isNew := s.Generation() != h.generation
			if isNew {
				h.generation, h.slots = s.Generation(), h.slots[:0]
				for slot := range uint8(fleet.SeriesPerHost) {
					all[slot] = model.FromPrometheus(s.Series(fleet.Slot(slot)))
					h.ids[slot] = idOf(h.Tenant.ID, all[slot])
					if p := n.route(h.Tenant, h.ids[slot]); p%2 == 0 {
						h.requests[slot] = uint16(int(p)*8 + h.queueOf(slot))
						h.slots = append(h.slots, slot)
					}
				}
			}
			n.arrange(h, isNew)
			s.Values(&values)
			for j, slot := range h.slots {
				points[j] = model.Point{T: s.T, V: values[slot]}
				batch = append(batch, model.Series{ID: h.ids[slot], Labels: all[slot], Points: points[j : j+1]})
				if j+1 == len(h.slots) || h.requests[h.slots[j+1]] != h.requests[slot] {
					send(request{n.shards[n.route(h.Tenant, h.ids[slot])], h.Tenant.ID, batch})
					batch = batch[:0]
				}
			}
		}
	}
}

func (n *node) append(r request) {
	if unknown := r.to.Append(r.tenant, Origin{Via: 1, At: n.now.Load()}, r.batch); unknown != nil {
		n.tb.Error("a shard forgot an active series")
	}
}

// endRound snapshots the partitions whose turn it is.
func (n *node) endRound() {
	n.round++
	now, began := n.now.Add(scrapeInterval), cpuTime()
	n.eachShard(func(p int, sh *nodeShard) {
		if (p/2+n.round)%roundsPerSnapshot == 0 {
			compactNow(n.tb, sh.Shard, now)
		}
	})
	n.compacting += cpuTime() - began
	began = cpuTime()
	defer func() { n.snapshotting += cpuTime() - began }()
	n.eachShard(func(p int, sh *nodeShard) {
		if (p/2+n.round)%roundsPerSnapshot == 0 {
			sh.Forget(now - idleTime)
			sh.state, _ = snapshotNow(n.tb, sh.Shard)
		}
	})
}

func (n *node) run(d time.Duration) {
	groups := slices.Collect(slices.Chunk(n.hosts, 64))
	for range d.Milliseconds() / scrapeInterval {
		inParallel(len(groups), func(i int) {
			n.scrape(groups[i], func(r request) {
				r.to.Lock()
				defer r.to.Unlock()
				n.append(r)
			})
		})
		n.endRound()
	}
}

func (n *node) selection(t *fleet.Tenant, span time.Duration, pairs ...string) Selection {
	sel := everything(t.ID, pairs...)
	sel.MaxT = n.now.Load() - scrapeInterval
	sel.MinT = sel.MaxT - span.Milliseconds()
	sel.Partitions = slices.DeleteFunc(slices.Clone(n.layouts[t.Index]), func(p model.Partition) bool { return p%2 == 1 })
	return sel
}

// cpuTime stands in for the clock, which on a busy machine mostly measures the wait for a core.
func cpuTime() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return float64(usage.Utime.Nano() + usage.Stime.Nano())
}

func residentBytes() float64 {
	runtime.GC() // pools let go only at the second collection
	debug.FreeOSMemory()
	statm, _ := os.ReadFile("/proc/self/statm")
	var size, resident int
	_, _ = fmt.Sscan(string(statm), &size, &resident)
	return float64(resident * os.Getpagesize())
}

// BenchmarkNode measures one of six nodes after an hour of the stand-in's traffic.
func BenchmarkNode(b *testing.B) {
	world := fleet.StandIn(*benchScale)
	world.Tenants = max(world.Tenants, *benchTenants)
	world.Irregular = *benchIrregular
	n := newNode(b, Config{}, fleet.New(world), int(512**benchScale), unsynced{vfs.OS(b.TempDir())})
	empty := residentBytes()
	creating := n.create()
	n.run(*benchHistory)
	b.Run("queries", n.benchmarkQueries)
	b.Run("size", func(b *testing.B) {
		st := n.store.Stats()
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(float64(st.Series), "series")
		b.ReportMetric((residentBytes()-empty)/float64(st.Series), "resident-B/series")
		for name, bytes := range map[string]int64{"head": st.HeadBytes, "index": st.IndexBytes, "series-table": st.SeriesTableBytes, "label-file": st.LabelBytes} {
			b.ReportMetric(float64(bytes)/float64(st.Series), name+"-B/series")
		}
		b.ReportMetric(float64(st.PointBytes+st.LabelBytes+st.BlockBytes)/float64(st.DiskPoints), "disk-B/point")
		b.ReportMetric(creating, "create-cpu-ns/series")
		b.ReportMetric(n.snapshotting/float64(st.DiskPoints), "snapshot-cpu-ns/point")
		b.ReportMetric(n.compacting/float64(st.DiskPoints), "leader-cpu-ns/point")
	})
	b.Run("blocks", n.benchmarkBlocks)
	b.Run("append", n.benchmarkAppend)
	b.Run("restart", n.benchmarkRestart)
}

// benchmarkAppend takes encoded batches through the leader's lookup, and then applies them. Each step has a whole round of
// scrapes to itself, so that it finds the caches as cold as a follower does.
func (n *node) benchmarkAppend(b *testing.B) {
	type encoded struct {
		to   *nodeShard
		data []byte
	}
	var decoded batch.Batch
	var serials []uint64
	var byID, bySerial []byte
	var points int
	var identifying, applying float64
	for b.Loop() {
		var requests []encoded
		byID, bySerial = byID[:0], bySerial[:0]
		n.scrape(n.hosts, func(r request) {
			from := len(byID)
			byID = batch.Append(byID, r.tenant, 8, 0, r.batch)
			requests, points = append(requests, encoded{r.to, byID[from:]}), points+len(r.batch)
		})
		bySerial = slices.Grow(bySerial, len(byID))
		runtime.GC()
		began := cpuTime()
		for i, r := range requests {
			_ = decoded.Decode(r.data)
			var unknown []int
			serials, unknown = r.to.Identify(decoded.Tenant, decoded.Series, serials[:0])
			if from := len(bySerial); decoded.Labelled+len(unknown) == 0 {
				bySerial = decoded.AppendBySerial(bySerial, serials)
				requests[i].data = bySerial[from:]
			}
		}
		identified := cpuTime()
		for _, r := range requests {
			_ = decoded.Decode(r.data)
			from := Origin{Via: 1, At: n.now.Load(), Lasting: true}
			if unknown, _ := r.to.AppendBySerial(decoded.Tenant, from, decoded.Series, decoded.Serials); unknown != nil {
				b.Fatal("a shard forgot an active series")
			}
		}
		identifying, applying = identifying+identified-began, applying+cpuTime()-identified
		n.endRound()
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(identifying/float64(points), "identify-cpu-ns/point")
	b.ReportMetric(applying/float64(points), "apply-cpu-ns/point")
}

// create writes the first scrape of every host, and returns the CPU nanoseconds that a series took.
func (n *node) create() float64 {
	defer n.endRound()
	var cpu float64
	for hosts := range slices.Chunk(n.hosts, 256) {
		var requests []request
		n.scrape(hosts, func(r request) {
			r.batch = slices.Clone(r.batch)
			for i := range r.batch {
				r.batch[i].Points = slices.Clone(r.batch[i].Points)
			}
			requests = append(requests, r)
		})
		runtime.GC()
		began := cpuTime()
		for _, r := range requests {
			n.append(r)
		}
		cpu += cpuTime() - began
	}
	return cpu / float64(n.store.Stats().Series)
}

func (n *node) benchmarkRestart(b *testing.B) {
	var cpu float64
	for b.Loop() {
		b.StopTimer()
		n.eachShard(func(_ int, sh *nodeShard) { sh.Close() })
		b.StartTimer()
		began := cpuTime()
		n.eachShard(func(p int, sh *nodeShard) {
			var err error
			sh.Shard, err = n.store.Open(model.Partition(p), sh.dir, sh.state)
			require.NoError(b, err)
		})
		cpu += cpuTime() - began
	}
	b.ReportMetric(cpu/float64(b.N*n.store.Stats().Series), "cpu-ns/series")
}

func (n *node) benchmarkQueries(b *testing.B) {
	largest := n.fleet.Tenants[0]
	rng := rand.New(rand.NewPCG(1, 3))
	anyHost := func() *fleet.Host { return n.fleet.Hosts[rng.IntN(len(n.fleet.Hosts))] }
	ofService := func(span time.Duration, metric string) Selection {
		h := anyHost()
		return n.selection(h.Tenant, span, "__name__", metric, "service", h.Service.Name)
	}
	queries := []struct {
		name string
		make func() Selection
	}{
		{"rule-instant", func() Selection {
			sel := ofService(5*time.Minute, "up")
			sel.Latest = true
			return sel
		}},
		{"rule-5m", func() Selection { return ofService(5*time.Minute, "node_context_switches_total") }},
		{"host-1h", func() Selection {
			h := anyHost()
			return n.selection(h.Tenant, time.Hour, "__name__", "node_cpu_seconds_total", "host", h.Name)
		}},
		{"service-1h", func() Selection { return ofService(time.Hour, "http_requests_total") }},
		{"gauge-1h", func() Selection { return n.selection(largest, time.Hour, "__name__", "node_load1") }},
		{"regexp-1h", func() Selection {
			sel := n.selection(largest, time.Hour, "__name__", "http_requests_total")
			sel.Matchers = append(sel.Matchers, labels.MustNewMatcher(labels.MatchRegexp, "service", "api-.*"))
			return sel
		}},
		{"fleet-1h", func() Selection { return n.selection(largest, time.Hour, "__name__", "http_requests_total") }},
	}
	for _, q := range queries {
		selections := make([]Selection, 5000)
		for i := range selections {
			selections[i] = q.make()
		}
		b.Run(q.name+"/select", func(b *testing.B) { n.benchmarkQuery(b, selections, false) })
		b.Run(q.name+"/read", func(b *testing.B) { n.benchmarkQuery(b, selections, true) })
	}
}

func (n *node) benchmarkQuery(b *testing.B, selections []Selection, read bool) {
	var samples Samples
	var buf model.Labels
	found, began := 0, cpuTime()
	for i := 0; b.Loop(); i++ {
		set, err := n.store.Select(b.Context(), selections[i%len(selections)], bounded)
		for j := 0; read && err == nil && j < set.Len(); j++ {
			if j%PrefetchBatch == 0 {
				set.Prefetch(j)
			}
			buf, err = set.Labels(j, buf), set.Read(b.Context(), j, &samples)
		}
		if err != nil {
			b.Fatal(err)
		}
		found += set.Len()
		set.Close()
	}
	cpu := cpuTime() - began
	b.ReportMetric(float64(found)/float64(b.N), "series/op")
	b.ReportMetric(cpu/float64(b.N), "cpu-ns/op")
	b.ReportMetric(cpu/float64(found), "cpu-ns/series")
}
