package watermark

import (
	"fmt"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/watermark/watermarkpb"
)

// Snapshot returns the whole state. Equal states give equal bytes.
func (s *State) Snapshot() []byte {
	s.mu.RLock()
	defer s.mu.RUnlock()
	m := &watermarkpb.Snapshot{
		Clock: s.Clock(), Now: s.now, IntakesVersion: s.intakesVersion, Version: uint32(s.version), LongestHorizon: s.longestHorizon,
		Intakes:  codec.Convert(s.intakes, Intake.toProto),
		Losses:   codec.Convert(s.losses, (*loss).toProto),
		Releases: codec.ConvertMap(s.releases, releaseToProto),
		Trials:   codec.ConvertMap(s.trials, trialToProto),

		LateWrites: s.late.toProto(), LateWritesSince: s.late.knownSince, LeaptAt: s.leaptAt,
		PassedWrites: s.late.passedToProto(),
	}
	for _, tenant := range slices.Sorted(maps.Keys(s.troubles)) {
		for _, t := range s.troubles[tenant] {
			m.Troubles = append(m.Troubles, t.toProto(tenant))
		}
	}
	for _, tenant := range slices.Sorted(maps.Keys(s.lateStreams)) {
		streams := codec.ConvertMap(s.lateStreams[tenant], func(id uint32, l lateStream) *watermarkpb.LateStream {
			return &watermarkpb.LateStream{Tenant: []byte(tenant), Id: id, Usual: l.usual, Candidate: l.candidate, Since: l.since, Seen: l.seen}
		})
		m.LateStreams = append(m.LateStreams, streams...)
	}
	if s.version >= versionSources {
		m.Evidence = s.evidence.toProto()
		m.Evidence.ClockLag = s.Heard() - s.Clock()
	}
	return codec.AppendProto(nil, m)
}

// Restore is the inverse of Snapshot.
func Restore(snapshot []byte) (*State, error) {
	var m watermarkpb.Snapshot
	if err := codec.UnmarshalStrict(snapshot, &m); err != nil {
		return nil, fmt.Errorf("watermark snapshot: %w", err)
	}
	var d decoder
	s := New()
	s.clock.Store(m.Clock)
	s.heard.Store(m.Clock + m.Evidence.GetClockLag())
	s.now, s.late.knownSince, s.leaptAt = m.Now, m.LateWritesSince, m.LeaptAt
	for _, l := range m.LateWrites {
		s.late.at[string(l.Tenant)] = l.At
	}
	for _, w := range m.PassedWrites {
		s.late.passed[string(w.Tenant)] = append(s.late.passed[string(w.Tenant)], LateWriteFromProto(w))
	}
	s.version = release.Version(m.Version)
	s.longestHorizon = m.LongestHorizon
	s.intakesVersion = m.IntakesVersion
	s.intakes = codec.Convert(m.Intakes, intakeFromProto)
	s.losses = codec.Convert(m.Losses, d.loss)
	s.evidence = d.evidence(m.Evidence)
	s.listVacant()
	for _, t := range m.Troubles {
		s.troubles[string(t.Tenant)] = append(s.troubles[string(t.Tenant)], d.trouble(t))
	}
	for _, t := range m.Trials {
		s.trials[string(t.Tenant)] = d.trial(t)
	}
	s.onTrial.Store(len(s.trials) > 0)
	for _, r := range m.Releases {
		s.releases[string(r.Tenant)] = r.At
	}
	for _, l := range m.LateStreams {
		s.putLateStream(string(l.Tenant), l.Id, lateStream{usual: l.Usual, candidate: l.Candidate, since: l.Since, seen: l.Seen})
	}
	if d.err != nil {
		return nil, fmt.Errorf("watermark snapshot: %w", d.err)
	}
	return s, nil
}

func (in Intake) toProto() *watermarkpb.Intake {
	return &watermarkpb.Intake{
		Id: uint64(in.ID), Name: []byte(in.Name), Epoch: in.Epoch, Joined: in.Joined, At: in.At, Through: in.Through,
		Away: in.Away, Unready: in.Unready, Leaving: in.Leaving, Zone: []byte(in.Zone), LostAt: in.LostAt, Ended: in.Ended,
	}
}

func intakeFromProto(m *watermarkpb.Intake) Intake {
	return Intake{
		ID: rpc.NodeID(m.Id), Name: string(m.Name), Epoch: m.Epoch, Joined: m.Joined, At: m.At, Through: m.Through,
		Away: m.Away, Unready: m.Unready, Leaving: m.Leaving, Zone: string(m.Zone), LostAt: m.LostAt, Ended: m.Ended,
	}
}

func (c ceiling) toProto() *watermarkpb.Ceiling {
	return &watermarkpb.Ceiling{Mark: c.mark, Clock: c.clock}
}

func ceilingFromProto(m *watermarkpb.Ceiling) ceiling {
	return ceiling{mark: m.GetMark(), clock: m.GetClock()}
}

func (t *trouble) toProto(tenant string) *watermarkpb.Trouble {
	r, o := &t.request, &t.origin
	return &watermarkpb.Trouble{
		Tenant: []byte(tenant), Kind: uint32(t.kind), From: t.from.toProto(), Own: t.own.toProto(), To: t.to, Until: t.until,
		Identity: t.identity.pack(), NewSeries: t.newSeries.toProto(), Backlog: t.backlog.toProto(), OutageEnd: t.outageEnd,
		Upload: r.Upload.toProto(), Unread: r.unread, Retried: r.retried, GrownTo: r.grownTo,
		Since: o.since, Intake: uint64(o.intake), Sender: []byte(o.sender), Reason: []byte(o.reason), Detail: []byte(o.detail),
	}
}

func (d *decoder) trouble(m *watermarkpb.Trouble) *trouble {
	return &trouble{
		kind: d.kind(m.Kind), from: ceilingFromProto(m.From), own: ceilingFromProto(m.Own), to: m.To, until: m.Until,
		identity: unpackIdentity(m.Identity), newSeries: codec.Convert(m.NewSeries, d.pattern), backlog: backlogFromProto(m.Backlog), outageEnd: m.OutageEnd,
		request: request{Upload: uploadFromProto(m.Upload), unread: m.Unread, retried: m.Retried, grownTo: m.GrownTo},
		origin:  origin{since: m.Since, intake: rpc.NodeID(m.Intake), sender: string(m.Sender), reason: string(m.Reason), detail: string(m.Detail)},
	}
}

func trialToProto(tenant string, t *trial) *watermarkpb.Trial {
	witnesses := codec.Convert(t.witnesses, func(w *witness) *watermarkpb.Witness {
		return &watermarkpb.Witness{
			Via: w.via, Series: int64(w.series), UsualLag: w.usualLag, Gap: w.gap, Settled: w.settled,
			Clock: w.clock, Newest: w.newest, TrailedAt: w.trailedAt, SteadyLag: w.steadyLag, SteadySince: w.steadySince,
		}
	})
	return &watermarkpb.Trial{Tenant: []byte(tenant), Leap: t.leap.toProto(), Reach: t.reach, Witnesses: witnesses}
}

func (d *decoder) trial(m *watermarkpb.Trial) *trial {
	if len(m.Witnesses) == 0 {
		d.fail("the trial of a leap has no witness")
	}
	witnesses := codec.Convert(m.Witnesses, func(w *watermarkpb.Witness) *witness {
		return &witness{
			via: w.Via, series: int(w.Series), usualLag: w.UsualLag, gap: w.Gap, settled: w.Settled,
			clock: w.Clock, newest: w.Newest, trailedAt: w.TrailedAt, steadyLag: w.SteadyLag, steadySince: w.SteadySince,
		}
	})
	return &trial{leap: momentFromProto(m.Leap), reach: m.Reach, witnesses: witnesses}
}
