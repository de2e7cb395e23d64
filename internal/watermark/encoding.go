package watermark

import (
	"fmt"

	"github.com/harborlight/tidemark/internal/clock/timeline"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/watermark/watermarkpb"
)

// Encode returns the log entry.
func (t *Tick) Encode() []byte {
	m := &watermarkpb.Tick{
		Now:        t.Now,
		Version:    uint32(t.Version),
		Heartbeats: codec.Convert(t.Heartbeats, Heartbeat.ToProto),
		Lost:       idsToProto(t.Lost), Removed: idsToProto(t.Removed),
		Gone: idsToProto(t.Gone), PresumedGone: idsToProto(t.PresumedGone), Running: idsToProto(t.Running),
		LongHorizons: horizonsToProto(t.LongHorizons), LongestHorizon: t.LongestHorizon,
		Reports: reportsToProto(t.Reports, t.Now), SerialReports: serialReportsToProto(t.SerialReports, t.Now),
		GivenUp: t.GivenUp, Moved: t.Moved, Way: uint32(t.Way), MostStopped: t.MostStopped,
		EarlierLeaps: codec.Convert(t.EarlierLeaps, func(l timeline.Leap) *watermarkpb.Leap { return &watermarkpb.Leap{From: l.From, To: l.To} }),
	}
	if t.All != 0 {
		m.AllWithin = new(t.Now - t.All)
		m.IntakesVersion = t.IntakesVersion
	}
	return codec.AppendProto(nil, &watermarkpb.Entry{Entry: &watermarkpb.Entry_Tick{Tick: m}})
}

// Release returns the log entry that lets go of all that held a tenant's watermark at the given time.
func Release(tenant string, at int64) []byte {
	return codec.AppendProto(nil, &watermarkpb.Entry{Entry: &watermarkpb.Entry_Release{Release: releaseToProto(tenant, at)}})
}

// ReleaseSource returns the log entry that gives up one of a tenant's sources. It needs cluster version 9.
func ReleaseSource(tenant, source string) []byte {
	m := &watermarkpb.Release{Tenant: []byte(tenant), Source: []byte(source)}
	return codec.AppendProto(nil, &watermarkpb.Entry{Entry: &watermarkpb.Entry_Release{Release: m}})
}

// DeclareDead returns the log entry that gives up the senders which were lost with some nodes. It needs cluster
// version 9.
func DeclareDead(nodes []rpc.NodeID) []byte {
	m := &watermarkpb.Dead{Nodes: idsToProto(nodes)}
	return codec.AppendProto(nil, &watermarkpb.Entry{Entry: &watermarkpb.Entry_Dead{Dead: m}})
}

func releaseToProto(tenant string, at int64) *watermarkpb.Release {
	return &watermarkpb.Release{Tenant: []byte(tenant), At: at}
}

// CheckEntry returns the error that State.Apply would return for an entry.
func CheckEntry(entry []byte) error {
	_, _, err := decodeEntry(entry)
	return err
}

// decodeEntry returns an entry's message, and its tick if it has one.
func decodeEntry(entry []byte) (*Tick, *watermarkpb.Entry, error) {
	m := &watermarkpb.Entry{}
	if err := codec.UnmarshalStrict(entry, m); err != nil {
		return nil, nil, err
	}
	if m.Entry == nil {
		return nil, nil, fmt.Errorf("%w: the watermark entry is empty", codec.ErrMalformed)
	}
	if m.GetTick() == nil {
		return nil, m, nil
	}
	var d decoder
	tick := d.tick(m.GetTick())
	return tick, m, d.err
}

// A decoder converts messages, and remembers if one was not valid.
type decoder struct{ err error }

func (d *decoder) fail(format string, args ...any) {
	d.err = fmt.Errorf("%w: %s", codec.ErrMalformed, fmt.Sprintf(format, args...))
}

func (d *decoder) tick(m *watermarkpb.Tick) *Tick {
	t := &Tick{
		Now:        m.Now,
		Version:    release.Version(m.Version),
		Heartbeats: codec.Convert(m.Heartbeats, d.heartbeat),
		Lost:       idsFromProto(m.Lost), Removed: idsFromProto(m.Removed),
		Gone: idsFromProto(m.Gone), PresumedGone: idsFromProto(m.PresumedGone), Running: idsFromProto(m.Running),
		LongHorizons: horizonsFromProto(m.LongHorizons), LongestHorizon: m.LongestHorizon,
		Reports: reportsFromProto(m.Reports, m.Now), SerialReports: d.serialReports(m.SerialReports, m.Now),
		GivenUp: m.GivenUp, Moved: m.Moved, Way: d.way(m.Way), MostStopped: m.MostStopped,
		EarlierLeaps: codec.Convert(m.EarlierLeaps, func(l *watermarkpb.Leap) timeline.Leap { return timeline.Leap{From: l.From, To: l.To} }),
	}
	if m.AllWithin != nil {
		t.All = m.Now - *m.AllWithin
		t.IntakesVersion = m.IntakesVersion
	}
	return t
}

func idsToProto(ids []rpc.NodeID) []uint64 {
	return codec.Convert(ids, func(id rpc.NodeID) uint64 { return uint64(id) })
}

func idsFromProto(ids []uint64) []rpc.NodeID {
	return codec.Convert(ids, func(id uint64) rpc.NodeID { return rpc.NodeID(id) })
}

func horizonsToProto(horizons map[string]int64) []*watermarkpb.LongHorizon {
	return codec.ConvertMap(horizons, func(tenant string, horizon int64) *watermarkpb.LongHorizon {
		return &watermarkpb.LongHorizon{Tenant: []byte(tenant), Horizon: horizon}
	})
}

func horizonsFromProto(ms []*watermarkpb.LongHorizon) map[string]int64 {
	if len(ms) == 0 {
		return nil
	}
	horizons := map[string]int64{}
	for _, h := range ms {
		horizons[string(h.Tenant)] = h.Horizon
	}
	return horizons
}

// ToProto returns the heartbeat's message.
func (hb Heartbeat) ToProto() *watermarkpb.Heartbeat {
	return &watermarkpb.Heartbeat{
		Intake: uint64(hb.Intake), At: hb.At, EpochAge: hb.At - hb.Epoch, Name: []byte(hb.Name),
		Zone: []byte(hb.Zone), Resumes: hb.Resumes, Through: hb.Through,
		Unready: hb.Unready, Leaving: hb.Leaving, Goodbye: hb.Goodbye, Split: hb.Split,
		Unreachable: hb.Unreachable, SignAge: hb.SignAge, Unvisited: hb.Unvisited,
		Holds: appendHolds(nil, hb.Holds, hb.At), Stored: codec.Convert(hb.Stored, Retry.toProto),
	}
}

// HeartbeatFromProto is the inverse of Heartbeat.ToProto.
func HeartbeatFromProto(m *watermarkpb.Heartbeat) (Heartbeat, error) {
	if m == nil {
		return Heartbeat{}, fmt.Errorf("%w: the heartbeat is missing", codec.ErrMalformed)
	}
	var d decoder
	hb := d.heartbeat(m)
	return hb, d.err
}

func (d *decoder) heartbeat(m *watermarkpb.Heartbeat) Heartbeat {
	return Heartbeat{
		Intake: rpc.NodeID(m.Intake), At: m.At, Epoch: m.At - m.EpochAge, Name: string(m.Name),
		Zone: string(m.Zone), Resumes: m.Resumes, Through: m.Through,
		Unready: m.Unready, Leaving: m.Leaving, Goodbye: m.Goodbye, Split: m.Split,
		Ingress: Ingress{Unreachable: m.Unreachable, SignAge: m.SignAge, Unvisited: m.Unvisited},
		Holds:   d.holds(m.Holds, m.At), Stored: codec.Convert(m.Stored, retryFromProto),
	}
}

// ToProto returns the terms' message.
func (t Terms) ToProto() *watermarkpb.Terms {
	return &watermarkpb.Terms{Tenant: []byte(t.Tenant), Lateness: t.Lateness, Horizon: t.Horizon}
}

// TermsFromProto is the inverse of Terms.ToProto.
func TermsFromProto(m *watermarkpb.Terms) Terms {
	return Terms{Tenant: string(m.GetTenant()), Lateness: m.GetLateness(), Horizon: m.GetHorizon()}
}

func (d *decoder) kind(kind uint32) Kind {
	if kind > uint32(AllBehind) {
		d.fail("a hold of unknown kind %d", kind)
	}
	return Kind(kind)
}

func (u Upload) toProto() *watermarkpb.Upload {
	if u == (Upload{}) {
		return nil
	}
	return &watermarkpb.Upload{Key: u.Key, Prefix: u.Prefix, Length: u.Length}
}

func uploadFromProto(m *watermarkpb.Upload) Upload {
	return Upload{Key: m.GetKey(), Prefix: m.GetPrefix(), Length: m.GetLength()}
}

func (r Retry) toProto() *watermarkpb.Retry {
	return &watermarkpb.Retry{Upload: r.Upload.toProto(), Identity: r.Identity.pack()}
}

func retryFromProto(m *watermarkpb.Retry) Retry {
	return Retry{Upload: uploadFromProto(m.Upload), Identity: unpackIdentity(m.Identity)}
}

func (b backlog) toProto() *watermarkpb.Backlog {
	if b.longest == 0 {
		return nil
	}
	return &watermarkpb.Backlog{SeriesHigh: b.series.Hi, SeriesLow: b.series.Lo, Longest: b.longest, Since: b.since}
}

func backlogFromProto(m *watermarkpb.Backlog) backlog {
	if m.GetLongest() == 0 {
		return backlog{}
	}
	return backlog{series: model.SeriesID{Hi: m.SeriesHigh, Lo: m.SeriesLow}, longest: m.Longest, since: m.Since}
}

func (ps Patterns) toProto() [][]byte {
	return codec.Convert(ps, func(p model.Labels) []byte { return p })
}

func (d *decoder) pattern(encoded []byte) model.Labels {
	p := append(model.Labels{}, encoded...)
	if len(p) > 0 && !p.Valid() {
		d.fail("a pattern that is not in the canonical encoding of labels")
	}
	return p
}
