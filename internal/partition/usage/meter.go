package usage

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/remote"
	"github.com/harborlight/tidemark/internal/partition/usage/usagepb"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	methodPartition rpc.Method = "usage.partition"
	methodFlush     rpc.Method = "usage.flush"

	// reportInterval is how often a node reports to each partition. Its reports are spread over reportSteps, which fall on
	// the second, so that all nodes' reports share a round of the log.
	reportInterval, reportSteps = 30 * time.Second, 30
	// timeout bounds one report, a flush of all of them, or a reading of the totals.
	timeout = 3 * time.Second
	// maxConcurrentCalls is for flushing and reading.
	maxConcurrentCalls = 128
)

// Replica is a partition on this node.
type Replica interface {
	Usage() *Store
	// ProposeUsage proposes an entry, and waits until it is applied.
	ProposeUsage(ctx context.Context, entry []byte) error
}

// Config connects a Meter to its node.
type Config struct {
	Partitions int
	Client     remote.Client
	Local      remote.Local[Replica]
	// Nodes lists the members that may have counts to report.
	Nodes func() []rpc.NodeID
	Time  interface {
		Now() time.Time
		// Ago returns the latest time that is surely so old, or a negative one if that is not known.
		Ago(time.Duration) int64
	}
}

// A Meter counts on behalf of one node, and reads the cluster's totals. It is safe for concurrent use.
type Meter struct {
	cfg     Config
	id      uint64
	pending []pending // by partition
}

// pending is what a node has yet to report to one partition.
type pending struct {
	mu     sync.Mutex
	counts map[account]Counts
	// sent is a report that may not have been applied. It is sent again, unchanged, before any other.
	sent     *usagepb.Report
	sequence uint64
	hourly   pendingFigures
}

type account struct {
	tenant     string
	generation uint64
}

// NewMeter returns a Meter, which answers other nodes at once. It reports by itself only while Run is running.
func NewMeter(cfg Config) *Meter {
	m := &Meter{cfg: cfg, id: rand.Uint64(), pending: make([]pending, cfg.Partitions)}
	remote.Handle(cfg.Client, methodPartition, m.servePartition)
	cfg.Client.Network.Handle(methodFlush, func(ctx context.Context, _ rpc.NodeID, _ []byte) ([]byte, error) {
		return json.Marshal(m.Flush(ctx))
	})
	return m
}

// Add counts for a tenant, if there is one of that name.
func (m *Meter) Add(id string, c Counts) {
	t, ok := m.cfg.Client.Catalog.Tenant(id)
	if !ok {
		return
	}
	key := account{t.ID, t.Generation}
	p := &m.pending[t.Layout.First()]
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.counts == nil {
		p.counts = map[account]Counts{}
	}
	p.counts[key] = p.counts[key].plus(c)
}

// Run reports to a few partitions at a time, until ctx ends.
func (m *Meter) Run(ctx context.Context) error {
	var reports sync.WaitGroup
	defer reports.Wait()
	for step := 0; clock.Poll(ctx, reportInterval/reportSteps); step = (step + 1) % reportSteps {
		for p := step; p < m.cfg.Partitions; p += reportSteps {
			reports.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, timeout)
				defer cancel()
				m.report(ctx, model.Partition(p))
			})
		}
	}
	return nil
}

// Flush reports all that has been counted so far, to those partitions that answer in time. It returns the others.
func (m *Meter) Flush(ctx context.Context) (unreported []model.Partition) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var all errgroup.Group
	all.SetLimit(maxConcurrentCalls)
	reported := make([]bool, len(m.pending))
	for p := range m.pending {
		all.Go(func() error {
			reported[p] = m.report(ctx, model.Partition(p))
			return nil
		})
	}
	_ = all.Wait() // None fails.
	for p, ok := range reported {
		if !ok {
			unreported = append(unreported, model.Partition(p))
		}
	}
	return unreported
}

// report sends the report that is outstanding, if there is one, and then what has been counted since.
func (m *Meter) report(ctx context.Context, partition model.Partition) (done bool) {
	p := &m.pending[partition]
	for {
		report, isNew := m.next(p)
		if report == nil {
			return true
		}
		if _, ok := m.ask(ctx, &usagepb.Request{Partition: uint32(partition), Report: report}); !ok {
			return false
		}
		p.acknowledge(report)
		if isNew {
			return true
		}
	}
}

// next returns the report that is to be sent, or nil.
func (m *Meter) next(p *pending) (report *usagepb.Report, isNew bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sent != nil {
		return p.sent, false
	}
	report = &usagepb.Report{Id: &usagepb.ReportID{Meter: m.id, Sequence: p.sequence + 1}}
	for key, c := range p.counts {
		report.Counts = append(report.Counts, c.message(key.tenant, key.generation))
	}
	clear(p.counts)
	if m.date(report, p.hourly.take()); len(report.Counts) == 0 {
		return nil, false
	}
	p.sent, p.sequence = report, p.sequence+1
	return p.sent, true
}

func (p *pending) acknowledge(report *usagepb.Report) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sent == report {
		p.sent = nil
	}
}

// Totals has every node report, and then returns the tenants' totals. A tenant whose partition has no majority is
// left out.
func (m *Meter) Totals(ctx context.Context, tenants []*tenant.Tenant) (_ map[string]Counts, unreported Unreported) {
	unreported = m.flushAllNodes(ctx)
	return m.Reported(ctx, tenants), unreported
}

// Reported is Totals without what the nodes have counted since their last reports, and so asks only the tenants' partitions.
func (m *Meter) Reported(ctx context.Context, tenants []*tenant.Tenant) map[string]Counts {
	totals := map[string]Counts{}
	m.askAll(ctx, tenants, nil, func(ids []string, answer []byte) {
		if store := new(Store); store.Restore(answer) == nil {
			for _, id := range ids {
				totals[id] = store.totals[id]
			}
		}
	})
	return totals
}

// askAll passes on the answer of each partition that keeps some of the tenants, one at a time, with their names.
func (m *Meter) askAll(ctx context.Context, tenants []*tenant.Tenant, hours *usagepb.Range, take func(ids []string, answer []byte)) {
	byPartition := map[model.Partition][]string{}
	for _, t := range tenants {
		byPartition[t.Layout.First()] = append(byPartition[t.Layout.First()], t.ID)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var mu sync.Mutex
	var all errgroup.Group
	all.SetLimit(maxConcurrentCalls)
	for p, ids := range byPartition {
		all.Go(func() error {
			if answer, ok := m.ask(ctx, &usagepb.Request{Partition: uint32(p), Range: hours}); ok {
				mu.Lock()
				defer mu.Unlock()
				take(ids, answer)
			}
			return nil
		})
	}
	_ = all.Wait() // None fails.
}

// Unreported says for which tenants some node may hold counts that it has yet to report.
type Unreported struct {
	ofAll      bool
	partitions []model.Partition
}

// Has reports whether a tenant's figures may be too low.
func (u Unreported) Has(t *tenant.Tenant) bool {
	return u.ofAll || slices.Contains(u.partitions, t.Layout.First())
}

func (m *Meter) flushAllNodes(ctx context.Context) (u Unreported) {
	// A node that waits for one partition must still have time to say which.
	ctx, cancel := context.WithTimeout(ctx, timeout+time.Second)
	defer cancel()
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, node := range m.cfg.Nodes() {
		all.Go(func() {
			var partitions []model.Partition
			answer, err := m.cfg.Client.Network.Call(ctx, node, rpc.Bulk, methodFlush, nil)
			if len(answer) > 0 { // The last release says nothing.
				err = json.Unmarshal(answer, &partitions)
			}
			mu.Lock()
			defer mu.Unlock()
			u.ofAll, u.partitions = u.ofAll || err != nil, append(u.partitions, partitions...)
		})
	}
	all.Wait()
	return u
}

func (m *Meter) ask(ctx context.Context, request *usagepb.Request) (answer []byte, ok bool) {
	answer, err := m.cfg.Client.AskPartition(ctx, model.Partition(request.Partition), rpc.Bulk, methodPartition, request)
	return answer, err == nil
}

// servePartition proposes a report or, if there is none, returns the partition's totals.
func (m *Meter) servePartition(ctx context.Context, request *usagepb.Request) ([]byte, error) {
	p := model.Partition(request.Partition)
	if request.Report == nil {
		r, err := m.cfg.Local.Current(ctx, p)
		if err != nil {
			return nil, err
		}
		if hours := request.Range; hours != nil {
			return proto.Marshal(r.Usage().between(Hour(hours.From), Hour(hours.To)))
		}
		return r.Usage().encode(false), nil
	}
	r, err := m.cfg.Local.Replica(p)
	if err != nil {
		return nil, err
	}
	entry, err := proto.Marshal(request.Report)
	if err != nil {
		return nil, err
	}
	return nil, r.ProposeUsage(ctx, entry)
}
