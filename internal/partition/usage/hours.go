package usage

import (
	"context"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/partition/usage/usagepb"
	"github.com/harborlight/tidemark/internal/tenant"
)

// AddWork counts what this node has done for a query or a rule.
func (m *Meter) AddWork(id string, isRule bool, points int64, busy time.Duration) {
	t, ok := m.cfg.Client.Catalog.Tenant(id)
	if !ok {
		return
	}
	if isRule {
		m.addFigures(t, Figures{RulePointsRead: uint64(points), RuleMicroseconds: uint64(busy.Microseconds())})
	} else {
		m.addFigures(t, Figures{PointsRead: uint64(points), Microseconds: uint64(busy.Microseconds())})
	}
}

// NoteSeries says how many active series a tenant has at least. Any number of nodes may say so.
func (m *Meter) NoteSeries(t *tenant.Tenant, active int) {
	m.addFigures(t, Figures{PeakSeries: uint64(active)})
}

// addFigures has a lock of its own, so that no write waits for a read's.
func (m *Meter) addFigures(t *tenant.Tenant, f Figures) {
	key, p := account{t.ID, t.Generation}, &m.pending[t.Layout.First()].hourly
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.figures == nil {
		p.figures = map[account]*Figures{}
	}
	if p.figures[key] == nil {
		p.figures[key] = new(Figures)
	}
	p.figures[key].Add(f)
}

// pendingFigures are those that only a history has.
type pendingFigures struct {
	mu      sync.Mutex
	figures map[account]*Figures
}

func (p *pendingFigures) take() (figures map[account]*Figures) {
	p.mu.Lock()
	defer p.mu.Unlock()
	figures, p.figures = p.figures, nil
	return figures
}

// date gives a new report its hour, and the figures that go with one.
func (m *Meter) date(report *usagepb.Report, figures map[account]*Figures) {
	now := m.cfg.Time.Ago(0)
	if now <= 0 {
		now = m.cfg.Time.Now().UnixMilli() // The node has just started. It then asks for nothing to be forgotten.
	}
	report.Hour = uint64(HourOf(now))
	report.MergeBefore, report.ForgetBefore = uint64(HourOf(m.cfg.Time.Ago(KeptByHour)).Day()), uint64(HourOf(m.cfg.Time.Ago(KeptByDay)).Day())
	for key, f := range figures {
		report.Counts = append(report.Counts, &usagepb.Counts{
			Tenant: key.tenant, Generation: key.generation, ActiveSeries: f.PeakSeries,
			PointsRead: f.PointsRead, Microseconds: f.Microseconds, RulePointsRead: f.RulePointsRead, RuleMicroseconds: f.RuleMicroseconds,
		})
	}
}

func figuresOf(m *usagepb.Counts) Figures {
	return Figures{
		Counts: countsOf(m), PeakSeries: m.ActiveSeries,
		PointsRead: m.PointsRead, Microseconds: m.Microseconds, RulePointsRead: m.RulePointsRead, RuleMicroseconds: m.RuleMicroseconds,
	}
}

// Used is one tenant's figures for a range.
type Used struct {
	Figures
	// Short says that the range begins before the tenant's hours were kept, and after it was created.
	Short bool
}

// Between has every node report, and then returns what the tenants have used from one hour until before another.
// A tenant whose partition has no majority is left out.
func (m *Meter) Between(ctx context.Context, tenants []*tenant.Tenant, from, to Hour) (_ map[string]Used, unreported Unreported) {
	unreported = m.flushAllNodes(ctx)
	all := map[string]Used{}
	m.askAll(ctx, tenants, &usagepb.Range{From: uint64(from), To: uint64(to)}, func(ids []string, answer []byte) {
		var totals usagepb.Totals
		if codec.UnmarshalStrict(answer, &totals) != nil {
			return
		}
		found := map[string]Used{}
		for _, h := range totals.Histories {
			if eachRow(h.Rows, func(_ int, r row) { found[h.Tenant] = Used{r.Figures, from < Hour(h.ShortBefore)} }) != nil {
				return
			}
		}
		for _, id := range ids {
			all[id] = found[id]
		}
	})
	return all, unreported
}
