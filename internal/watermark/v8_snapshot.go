package watermark

import (
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/watermark/watermarkpb"
)

func (l *loss) toProto() *watermarkpb.Loss {
	var lasting uint32
	switch {
	case l.narrowed:
		lasting = 2
	case l.lasting:
		lasting = 1
	}
	return &watermarkpb.Loss{
		Lasting: lasting, Patient: l.patient, GoneAt: l.goneAt, PresumedGone: l.presumedGone, LongHorizons: longHorizonsToProto(l.longHorizons),
		Intake: uint64(l.intake), Name: []byte(l.name), Address: l.address, Since: l.since, Kind: uint32(l.kind), Total: l.total,
		Clock: l.clock, At: l.at, FreezeFrom: l.freezeFrom, Returned: l.returned, Last: l.last, NextCall: l.nextCall, Deadline: l.deadline, SawLoadBalancer: l.sawLoadBalancer,
		Inherited: codec.ConvertMap(l.inherited, func(tenant string, c ceiling) *watermarkpb.Inherited {
			return &watermarkpb.Inherited{Tenant: []byte(tenant), Ceiling: c.toProto()}
		}),
		Rolls: codec.ConvertMap(l.rolls, func(tenant string, r *roll) *watermarkpb.Roll {
			return &watermarkpb.Roll{
				Tenant: []byte(tenant), Series: int64(r.series), Missing: int64(r.missing), SilentSince: r.silentSince,
				HorizonFrom: r.horizonFrom, CleanStopEnd: r.cleanStopEnd, Sticky: r.sticky, IncludesIdle: r.includesIdle, Closed: r.closed,
			}
		}),
	}
}

func (d *decoder) loss(m *watermarkpb.Loss) *loss {
	if m.Kind > uint32(stranded) {
		d.fail("a loss of unknown kind %d", m.Kind)
	}
	l := &loss{
		intake: rpc.NodeID(m.Intake), name: string(m.Name), address: m.Address, kind: lossKind(m.Kind), total: m.Total, lasting: m.Lasting > 0, narrowed: m.Lasting > 1, patient: m.Patient,
		clock: m.Clock, at: m.At, freezeFrom: m.FreezeFrom, returned: m.Returned, goneAt: m.GoneAt, presumedGone: m.PresumedGone, last: m.Last, inherited: map[string]ceiling{},
		rollCall: rollCall{rolls: map[string]*roll{}, since: m.Since, nextCall: m.NextCall, deadline: m.Deadline, sawLoadBalancer: m.SawLoadBalancer},
	}
	for _, h := range m.Inherited {
		l.inherited[string(h.Tenant)] = ceilingFromProto(h.Ceiling)
	}
	l.longHorizons = map[string]longHorizon{}
	for _, h := range m.LongHorizons {
		l.longHorizons[string(h.Tenant)] = longHorizon{horizon: h.Horizon, since: h.Since}
	}
	for _, r := range m.Rolls {
		l.rolls[string(r.Tenant)] = &roll{
			series: int(r.Series), missing: int(r.Missing), silentSince: r.SilentSince,
			horizonFrom: r.HorizonFrom, cleanStopEnd: r.CleanStopEnd, sticky: r.Sticky, includesIdle: r.IncludesIdle, closed: r.Closed,
		}
	}
	for _, r := range l.rolls {
		if !r.closed {
			l.openRolls++
		}
	}
	return l
}
