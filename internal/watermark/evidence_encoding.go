package watermark

import (
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/watermark/watermarkpb"
)

// reportsToProto returns the messages of the reports of a tick with the given time.
func reportsToProto(reports []Report, now int64) []*watermarkpb.Report {
	var name string
	return codec.Convert(reports, func(r Report) *watermarkpb.Report {
		m := &watermarkpb.Report{
			Terms: r.ToProto(), Token: []byte(r.Token),
			Ago: now - r.At, AgeSeconds: uint64(r.Age / second), Target: r.Target, Home: r.Home,
		}
		if r.Name != name {
			name, m.Name = r.Name, []byte(r.Name)
		}
		return m
	})
}

// reportsFromProto is the inverse of reportsToProto.
func reportsFromProto(ms []*watermarkpb.Report, now int64) []Report {
	var name string
	return codec.Convert(ms, func(m *watermarkpb.Report) Report {
		if m.Name != nil {
			name = string(m.Name)
		}
		return Report{
			Source{Terms: TermsFromProto(m.Terms), Name: name, Token: string(m.Token)},
			Heard{At: now - m.Ago, Age: int64(uint32(m.AgeSeconds)) * second, Target: m.Target, Home: m.Home},
		}
	})
}

const numbersPerReport = 5

func serialReportsToProto(reports []SerialReport, now int64) []uint64 {
	numbers := make([]uint64, 0, numbersPerReport*len(reports))
	for _, r := range reports {
		numbers = append(numbers, r.Serial, uint64(now-r.At), uint64(r.Age/second), uint64(r.Target), uint64(r.Home))
	}
	return numbers
}

func (d *decoder) serialReports(numbers []uint64, now int64) (reports []SerialReport) {
	if len(numbers)%numbersPerReport != 0 {
		d.fail("reports of %d numbers in all", len(numbers))
		return nil
	}
	reports = slices.Grow(reports, len(numbers)/numbersPerReport)
	for n := range slices.Chunk(numbers, numbersPerReport) {
		h := Heard{At: now - int64(n[1]), Age: int64(uint32(n[2])) * second, Target: uint32(n[3]), Home: uint32(n[4])}
		reports = append(reports, SerialReport{n[0], h})
	}
	return reports
}

func (d *decoder) way(way uint32) Way {
	if way > uint32(WayMended) {
		d.fail("the unknown verdict %d of probes", way)
	}
	return Way(way)
}

// ToProto returns the wait's message.
func (w Wait) ToProto() *watermarkpb.Wait {
	bytesOf := func(s string) []byte { return []byte(s) }
	return &watermarkpb.Wait{
		Reason: w.Reason, Source: []byte(w.Source), Token: []byte(w.Token),
		Nodes: codec.Convert(w.Nodes, bytesOf), Zones: codec.Convert(w.Zones, bytesOf),
		Since: w.Since, Until: w.Until, PatientSince: w.patientSince,
		From: w.Trouble.From, To: w.Trouble.To, Via: w.Trouble.Via, Partial: w.Trouble.FreshHoles,
	}
}

// WaitFromProto is the inverse of Wait.ToProto.
func WaitFromProto(m *watermarkpb.Wait) Wait {
	textOf := func(b []byte) string { return string(b) }
	return Wait{
		Reason: m.Reason, Source: string(m.Source), Token: string(m.Token),
		Nodes: codec.Convert(m.Nodes, textOf), Zones: codec.Convert(m.Zones, textOf),
		Since: m.Since, Until: m.Until, patientSince: m.PatientSince,
		Trouble: Trouble{
			Span:       Span{m.From, m.To},
			Via:        m.Via,
			Strangers:  true,
			NoHoles:    m.Partial,
			FreshHoles: m.Partial,
		},
	}
}

func (m moment) toProto() *watermarkpb.Moment { return &watermarkpb.Moment{At: m.at, Open: m.open} }

func momentFromProto(m *watermarkpb.Moment) moment { return moment{at: m.GetAt(), open: m.GetOpen()} }

func (e *evidence) toProto() *watermarkpb.Evidence {
	return &watermarkpb.Evidence{
		Open: e.open, Rough: codec.Convert(e.rough, e.roughSpanToProto), Hindered: e.hindered.toProto(),
		Way: uint32(e.way), ClosedAt: e.closedAt, LastSerial: e.lastSerial, SignAt: e.signAt, OpenLag: e.openLag,
		Brakes: codec.Convert(e.brakes, func(b brake) *watermarkpb.Brake {
			return &watermarkpb.Brake{Clock: b.clock, Until: b.until, Intake: uint64(b.intake), Detail: []byte(b.detail)}
		}),
		Teams: codec.ConvertMap(e.teams, func(_ string, t *team) *watermarkpb.Team { return t.toProto() }),
	}
}

func (d *decoder) evidence(m *watermarkpb.Evidence) evidence {
	e := newEvidence(m.GetLastSerial())
	e.open, e.hindered = m.GetOpen(), momentFromProto(m.GetHindered())
	e.way, e.closedAt, e.signAt = d.way(m.GetWay()), m.GetClosedAt(), m.GetSignAt()
	e.openLag, e.brakes = m.GetOpenLag(), codec.Convert(m.GetBrakes(), func(b *watermarkpb.Brake) brake {
		return brake{clock: b.Clock, until: b.Until, intake: rpc.NodeID(b.Intake), detail: string(b.Detail)}
	})
	for _, saved := range m.GetRough() {
		e.rough = append(e.rough, d.roughSpan(saved, &e))
	}
	for _, saved := range m.GetTeams() {
		e.addTeam(d.team(saved, e.sources))
	}
	return e
}

func (e *evidence) roughSpanToProto(r *roughSpan) *watermarkpb.RoughSpan {
	inherited := map[string]ceiling{}
	for tenant, heir := range e.heirs {
		if c := r.inheritedBy(heir); c != unlimited() {
			inherited[tenant] = c
		}
	}
	return &watermarkpb.RoughSpan{
		Cause: uint32(r.cause), Intake: uint64(r.intake), Name: []byte(r.name), Shut: r.shut, Hanging: r.hanging, Paused: r.paused,
		Clock: r.clock, Began: r.began, End: r.end.toProto(),
		Inherited: codec.ConvertMap(inherited, func(tenant string, c ceiling) *watermarkpb.Inherited {
			return &watermarkpb.Inherited{Tenant: []byte(tenant), Ceiling: c.toProto()}
		}),
	}
}

func (d *decoder) roughSpan(m *watermarkpb.RoughSpan, e *evidence) *roughSpan {
	if m.Cause > uint32(mostRefused) {
		d.fail("a rough span of unknown cause %d", m.Cause)
	}
	r := &roughSpan{
		cause: roughCause(m.Cause), intake: rpc.NodeID(m.Intake), name: string(m.Name), shut: m.Shut, hanging: m.Hanging, paused: m.Paused,
		clock: m.Clock, began: m.Began, end: momentFromProto(m.End),
	}
	for _, h := range m.Inherited {
		e.bequeath(r, string(h.Tenant), ceilingFromProto(h.Ceiling))
	}
	return r
}

func (t *team) toProto() *watermarkpb.Team {
	return &watermarkpb.Team{
		Terms: t.ToProto(), Failed: t.failed.toProto(), GivenUp: codec.Convert(t.givenUp, Wait.ToProto),
		Sources: codec.Convert(t.sources, (*source).toProto), Doubts: codec.Convert(t.doubts, (*doubt).toProto),
		Channels: codec.ConvertMap(t.channels, func(intake rpc.NodeID, seen int64) *watermarkpb.Channel {
			return &watermarkpb.Channel{Intake: uint64(intake), Seen: seen}
		}),
	}
}

// team also enters the tenant's sources under their serial numbers.
func (d *decoder) team(m *watermarkpb.Team, bySerial map[uint64]*source) *team {
	t := newTeam(TermsFromProto(m.Terms))
	t.failed, t.givenUp = momentFromProto(m.Failed), codec.Convert(m.GivenUp, WaitFromProto)
	t.sources = append(t.sources, codec.Convert(m.Sources, sourceFromProto)...)
	slices.SortStableFunc(t.sources, func(a, b *source) int { return a.compare(b.name, b.token) })
	for _, c := range t.sources {
		c.team, bySerial[c.serial] = t, c
	}
	if len(t.sources) == 0 || t.whole().name != "" {
		d.fail("a tenant lacks the source that stands for all")
	}
	for _, saved := range m.Channels {
		t.putChannel(rpc.NodeID(saved.Intake), saved.Seen)
	}
	for _, saved := range m.Doubts {
		t.addDoubt(doubtFromProto(saved, bySerial[saved.Source]))
	}
	return t
}

func (c *source) toProto() *watermarkpb.Source {
	return &watermarkpb.Source{
		Serial: c.serial, Name: []byte(c.name), Token: []byte(c.token), First: c.first, Last: c.last, Age: c.age, Gap: c.gap,
		Target: c.target, SeveralAt: c.severalAt, Home: c.home, MovedAt: c.movedAt, Verdict: uint32(c.verdict),
		Series: int64(c.series[0]), SeriesBefore: int64(c.series[1]),
		Pauses: codec.Convert(c.pauses, func(p pause) *watermarkpb.Pause {
			return &watermarkpb.Pause{Ago: c.last - p.end, Length: p.length, OutageAge: p.outageAge, Memory: p.memory}
		}),
	}
}

func sourceFromProto(m *watermarkpb.Source) *source {
	return &source{
		serial: m.Serial, sourceName: nameSource(string(m.Name)), token: string(m.Token), first: m.First, last: m.Last, age: m.Age, gap: m.Gap,
		target: m.Target, severalAt: m.SeveralAt, home: m.Home, movedAt: m.MovedAt, verdict: verdict(m.Verdict),
		series: [2]int{int(m.Series), int(m.SeriesBefore)},
		pauses: codec.Convert(m.Pauses, func(p *watermarkpb.Pause) pause {
			return pause{end: m.Last - p.Ago, length: p.Length, outageAge: p.OutageAge, memory: p.Memory}
		}),
	}
}

func (d *doubt) toProto() *watermarkpb.Doubt {
	m := &watermarkpb.Doubt{
		From: d.from.toProto(), Own: d.own.toProto(), QuietFrom: d.quietFrom, QuietTo: d.quietTo,
		Began: d.began, Waited: d.waited, Deadline: d.deadline, Unexplained: d.unexplained, FirstCut: d.firstCut,
		Closed: d.closed, LastFailure: d.lastFailure.toProto(), Horizon: d.horizon,
	}
	if d.source != nil {
		m.Source = d.source.serial
	} else {
		m.Nodes, m.UntilLast, m.Unsteered = idsToProto(d.lost.nodes), d.lost.untilLast, d.lost.unsteered
	}
	return m
}

func doubtFromProto(m *watermarkpb.Doubt, c *source) *doubt {
	d := &doubt{
		source: c, from: ceilingFromProto(m.From), own: ceilingFromProto(m.Own), quietFrom: m.QuietFrom, quietTo: m.QuietTo,
		began: m.Began, waited: m.Waited, deadline: m.Deadline, unexplained: m.Unexplained, firstCut: m.FirstCut,
		closed: m.Closed, lastFailure: momentFromProto(m.LastFailure), horizon: m.Horizon,
	}
	if c == nil {
		d.lost = &cutoff{nodes: idsFromProto(m.Nodes), untilLast: m.UntilLast, unsteered: m.Unsteered}
	}
	return d
}
