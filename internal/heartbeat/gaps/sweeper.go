package gaps

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	methodCensus rpc.Method = "gaps.census"

	// At 3 s the sweep took just over 1% of a healthy node: see the journal.
	sweepEvery    = 6 * time.Second
	censusTimeout = 2 * time.Second
	// maxCensus bounds the tenants of one census. If there are more, they take turns.
	maxCensus = 256
)

// A Leader is a partition that this node leads.
type Leader struct {
	Partition model.Partition
	Shard     *shard.Shard
	Watermark *watermark.State
}

// Config is what a Sweeper needs.
type Config struct {
	// Leaders returns the partitions to sweep. What is known of any other is forgotten.
	Leaders func() []Leader
	Tenant  func(id string) (*tenant.Tenant, bool)
	// Replicas returns the nodes that may lead a partition.
	Replicas func(model.Partition) []rpc.NodeID
	Network  rpc.Caller
	Metrics  prometheus.Registerer
	// Observe, unless it is nil, is told of each disagreement that is counted.
	Observe func(Disagreement)
}

// A Sweeper sweeps the partitions that its node leads, and answers the other nodes' about them.
type Sweeper struct {
	cfg           Config
	disagreements *prometheus.CounterVec

	mu    sync.Mutex
	swept map[model.Partition]*swept
	// asked counts the tenants of all censuses so far.
	asked int
}

// swept is a partition as of its last sweep.
type swept struct {
	Leader
	sweep *shard.Sweep
	// now is its clock at the last sweep, and began at the first.
	now, began int64
	senders    []*shard.Sender
	// byTenant has the same, once a census has needed them.
	byTenant map[string][]*shard.Sender
	// unwitnessed has the senders with quiet series.
	unwitnessed map[*shard.Sender]*suspect
	differences map[string]*difference // by tenant
}

type suspect struct {
	// hosts are those of its series while so many were quiet.
	hosts hosts
	quiet int
	// lasts says that it was a suspect at the last sweep too. Most have a witness by then, and their labels are never read.
	lasts, silent bool
}

// New returns a Sweeper that answers at once, and sweeps during Run.
func New(cfg Config) *Sweeper {
	s := &Sweeper{cfg: cfg, swept: map[model.Partition]*swept{}}
	s.disagreements = promauto.With(cfg.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "tidemark_gap_disagreements_total",
		Help: "Times that the watermark and the sweep for gaps, which decides nothing, have differed for 45 s on whether a tenant has a silent sender in a partition.",
	}, []string{"awaited_for"})
	rpc.HandleJSON(cfg.Network, methodCensus, s.answerCensus)
	return s
}

// Run sweeps every few seconds, until ctx ends.
func (s *Sweeper) Run(ctx context.Context) error {
	for clock.Sleep(ctx, sweepEvery) {
		s.sweepOnce(ctx)
	}
	return nil
}

func (s *Sweeper) sweepOnce(ctx context.Context) {
	if tenants := s.sweep(); len(tenants) > 0 {
		s.judge(s.takeCensus(ctx, tenants))
	}
	s.compare()
}

func (s *Sweeper) termsOf(id string) watermark.Terms {
	if t, ok := s.cfg.Tenant(id); ok {
		return watermark.TermsOf(t)
	}
	return watermark.TermsOf(&tenant.Tenant{ID: id, Settings: tenant.Defaults()})
}

// sweep returns some of the tenants that have gaps for which their own partitions have no witness.
func (s *Sweeper) sweep() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	all, tenants := map[model.Partition]*swept{}, map[string]bool{}
	for _, l := range s.cfg.Leaders() {
		p := s.swept[l.Partition]
		if p == nil || p.Leader != l {
			sweep := l.Shard.NewSweep(func(id string) int64 { return s.termsOf(id).Lateness })
			p = &swept{Leader: l, sweep: sweep, began: l.Watermark.Heard(), differences: map[string]*difference{}}
		}
		all[l.Partition], p.now, p.byTenant = p, l.Watermark.Heard(), nil
		p.senders = p.sweep.Run(p.now)
		unwitnessed := map[*shard.Sender]*suspect{}
		for _, c := range p.senders {
			if c.Quiet > 0 && !c.Heard.Vouches(c.Oldest) { // The witness may have come later in the same sweep.
				known := cmp.Or(p.unwitnessed[c], &suspect{})
				known.lasts = p.unwitnessed[c] != nil
				unwitnessed[c], tenants[c.Tenant] = known, true
			}
		}
		p.unwitnessed = unwitnessed
	}
	s.swept = all
	if len(tenants) == 0 {
		return nil
	}
	sorted := slices.Sorted(maps.Keys(tenants))
	first := s.asked % len(sorted)
	sorted = slices.Concat(sorted[first:], sorted[:first])[:min(len(sorted), maxCensus)]
	s.asked += len(sorted)
	return sorted
}

// A census has, by tenant, the reports of each partition that has answered.
type census map[string]map[model.Partition][]report

func (s *Sweeper) partitionsOf(id string) []model.Partition {
	if t, ok := s.cfg.Tenant(id); ok {
		return t.Layout.Partitions()
	}
	return nil
}

func (s *Sweeper) answerCensus(ctx context.Context, _ rpc.NodeID, tenants []string) (census, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	answer := census{}
	for _, id := range tenants {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		for _, partition := range s.partitionsOf(id) {
			p := s.swept[partition]
			if p == nil {
				continue
			}
			reports, err := p.reportsOn(ctx, id)
			if err != nil {
				return nil, err
			}
			if answer[id] == nil {
				answer[id] = map[model.Partition][]report{}
			}
			answer[id][partition] = reports
		}
	}
	return answer, nil
}

func (p *swept) reportsOn(ctx context.Context, tenant string) (reports []report, _ error) {
	if p.byTenant == nil {
		p.byTenant = map[string][]*shard.Sender{}
		for _, c := range p.senders {
			p.byTenant[c.Tenant] = append(p.byTenant[c.Tenant], c)
		}
	}
	for _, c := range p.byTenant[tenant] {
		r := report{Sender: *c}
		switch known := p.unwitnessed[c]; {
		case known == nil:
			r.Running, r.Quiet = r.Running-r.Quiet, 0
		case !known.lasts:
			r.Unread = true
		case known.quiet != c.Quiet:
			if err := p.sweep.EachQuiet(ctx, c, func(l model.Labels) bool { r.Hosts.add(l); return !r.Hosts.isFinal() }); err != nil {
				return nil, err
			}
			known.hosts, known.quiet = r.Hosts, c.Quiet
		default:
			r.Hosts = known.hosts
		}
		reports = append(reports, r)
	}
	return reports, nil
}

// takeCensus asks the nodes that have the tenants' partitions.
func (s *Sweeper) takeCensus(ctx context.Context, tenants []string) census {
	ctx, cancel := context.WithTimeout(ctx, censusTimeout)
	defer cancel()
	questions := map[rpc.NodeID][]string{}
	for _, id := range tenants {
		for _, p := range s.partitionsOf(id) {
			for _, node := range s.cfg.Replicas(p) {
				if q := questions[node]; len(q) == 0 || q[len(q)-1] != id {
					questions[node] = append(q, id)
				}
			}
		}
	}
	nodes := slices.Sorted(maps.Keys(questions))
	answers := make([]census, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		calls.Go(func() { // If a leader does not answer, its tenants get no verdict.
			answers[i], _ = rpc.CallJSON[census](ctx, s.cfg.Network, node, rpc.Bulk, methodCensus, questions[node])
		})
	}
	calls.Wait()
	all := census{}
	for _, answer := range answers {
		for id, partitions := range answer {
			if all[id] == nil {
				all[id] = map[model.Partition][]report{}
			}
			maps.Copy(all[id], partitions)
		}
	}
	return all
}

func (s *Sweeper) judge(all census) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.swept {
		for c, known := range p.unwitnessed {
			partitions := all[c.Tenant]
			if len(partitions) == 0 || len(partitions) < len(s.partitionsOf(c.Tenant)) {
				continue
			}
			v := judge(c.Via, c.Oldest, slices.Concat(slices.Collect(maps.Values(partitions))...), p.now, s.termsOf(c.Tenant).Horizon)
			c.Vouched, known.silent = c.Vouched.With(v.witness), v.silent
		}
	}
}
