package heartbeat

import (
	"cmp"
	"fmt"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/heartbeat/heartbeatpb"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	methodSend    rpc.Method = "heartbeat.send"
	methodTime    rpc.Method = "heartbeat.time"
	methodMarks   rpc.Method = "heartbeat.marks"
	methodExplain rpc.Method = "heartbeat.explain"
	methodRelease rpc.Method = "heartbeat.release"
)

// partitionSet is a bitmap.
type partitionSet []byte

func (s partitionSet) has(p model.Partition) bool {
	return int(p/8) < len(s) && s[p/8]&(1<<(p%8)) != 0
}

func (s *partitionSet) add(p model.Partition) {
	for int(p/8) >= len(*s) {
		*s = append(*s, 0)
	}
	(*s)[p/8] |= 1 << (p % 8)
}

func (s *partitionSet) addAll(other partitionSet) {
	*s = append(*s, make(partitionSet, max(len(other)-len(*s), 0))...)
	for i, bits := range other {
		(*s)[i] |= bits
	}
}

// A partial is a partition for which a heartbeat has a Through of its own.
type partial struct {
	partition model.Partition
	through   int64
}

// A message is one heartbeat, as sent to one node.
type message struct {
	watermark.Heartbeat
	// age is how long after its time the heartbeat was sent, if the intake is slow to read its requests.
	age int64
	// complete are the partitions for which it has every hold up to its time or its Through.
	complete partitionSet
	partial  []partial
	// deferred are those whose holds were left out to spare the node.
	deferred partitionSet
	// targets are the partitions of each hold. None means all.
	targets [][]model.Partition
	senders testimony
	// probes is nil while the intake writes version 8.
	probes      *probeCount
	mostStopped bool
	reports     []watermark.Report
	// reportTargets has, for each report, the number of its partitions and then those. lastCount is where the last
	// report's begin.
	reportTargets []uint32
	lastCount     int
}

// sentAt is what the intake's clock read when the message was sent.
func (m *message) sentAt() int64 { return m.At + m.age }

func (m *message) encode() []byte {
	targets := codec.Convert(m.targets, func(partitions []model.Partition) *heartbeatpb.Targets {
		return &heartbeatpb.Targets{Partitions: partitionsToProto(partitions)}
	})
	encoded := &heartbeatpb.Message{
		Heartbeat: m.ToProto(), Age: uint32(m.age), Complete: m.complete, Targets: targets, Senders: uint32(m.senders),
		Reports: watermark.AppendReports(nil, m.reports, m.At), ReportTargets: m.reportTargets, Deferred: m.deferred,
		MostStopped: m.mostStopped,
	}
	for _, p := range m.partial {
		encoded.Partial, encoded.PartialAges = append(encoded.Partial, uint32(p.partition)), append(encoded.PartialAges, m.At-p.through)
	}
	if c := m.probes; c != nil {
		encoded.Probes = &heartbeatpb.Probes{
			Sent: c.sent, Answered: uint32(c.answered), Failed: uint32(c.failed), Blind: c.blind, Bypassed: c.bypassed,
			Hanging: uint32(c.hanging), Mended: c.mended,
		}
	}
	return codec.AppendProto(nil, encoded)
}

// reportsByPartition leaves out the reports that have no targets.
func (m *message) reportsByPartition() map[model.Partition][]*watermark.Report {
	reports := map[model.Partition][]*watermark.Report{}
	targets := m.reportTargets
	for i := 0; i < len(m.reports) && len(targets) > 0; i++ {
		end := min(1+int(targets[0]), len(targets))
		for _, p := range targets[1:end] {
			reports[model.Partition(p)] = append(reports[model.Partition(p)], &m.reports[i])
		}
		targets = targets[end:]
	}
	return reports
}

func decodeMessage(body []byte) (*message, error) {
	var m heartbeatpb.Message
	if err := codec.UnmarshalStrict(body, &m); err != nil {
		return nil, err
	}
	hb, err := watermark.HeartbeatFromProto(m.Heartbeat)
	if err != nil {
		return nil, err
	}
	reports, err := watermark.DecodeReports(m.Reports, hb.At)
	if err != nil {
		return nil, err
	}
	if len(m.Targets) != len(hb.Holds) {
		return nil, fmt.Errorf("%w: a heartbeat has %d holds and targets for %d", codec.ErrMalformed, len(hb.Holds), len(m.Targets))
	}
	targets := codec.Convert(m.Targets, func(t *heartbeatpb.Targets) []model.Partition { return partitionsFromProto(t.Partitions) })
	decoded := &message{
		Heartbeat: hb, age: int64(m.Age), complete: m.Complete, targets: targets, senders: testimony(m.Senders),
		reports: reports, reportTargets: m.ReportTargets, deferred: m.Deferred, mostStopped: m.MostStopped,
	}
	if len(m.Partial) != len(m.PartialAges) {
		return nil, fmt.Errorf("%w: a heartbeat has %d partial partitions and times for %d", codec.ErrMalformed, len(m.Partial), len(m.PartialAges))
	}
	for i, p := range m.Partial {
		decoded.partial = append(decoded.partial, partial{model.Partition(p), hb.At - m.PartialAges[i]})
	}
	if c := m.Probes; c != nil {
		decoded.probes = &probeCount{
			sent: c.Sent, answered: int(c.Answered), failed: int(c.Failed), hanging: int(c.Hanging),
			blind: c.Blind, bypassed: c.Bypassed, mended: c.Mended,
		}
	}
	return decoded, nil
}

func partitionsToProto(partitions []model.Partition) []uint32 {
	return codec.Convert(partitions, func(p model.Partition) uint32 { return uint32(p) })
}

func partitionsFromProto(partitions []uint32) []model.Partition {
	return codec.Convert(partitions, func(p uint32) model.Partition { return model.Partition(p) })
}

// An ack answers a message.
type ack struct {
	// skew, unless it is zero, is how far the intake's clock is ahead of the
	// cluster's. Its heartbeats are being ignored.
	skew int64
	// disputedSkew is the same if nothing shows which time is right. Its heartbeats count.
	disputedSkew int64
	// confirmedAhead, unless it is zero, is how far ahead is another intake, whose senders agree with it.
	confirmedAhead int64
	// released is the time of the latest release in the partitions that the node leads.
	released int64
	// awaited are the keys of failed requests whose retries those partitions await.
	awaited []uint64
	led     []partitionAck
	turnout turnout
}

// partitionAck is what a partition has committed of an intake's present epoch.
type partitionAck struct {
	partition model.Partition
	at        int64 // of the last heartbeat, or zero
	awaited   bool
}

func (a *ack) encode(sentAt int64) []byte {
	m := &heartbeatpb.Ack{Skew: a.skew, DisputedSkew: a.disputedSkew, ConfirmedAhead: a.confirmedAhead, Released: a.released, AwaitedRetries: a.awaited}
	m.Tenants, m.OverdueTenants = uint32(a.turnout.Tenants), uint32(a.turnout.Overdue)
	m.OverdueNames = codec.Convert(a.turnout.Named, func(name string) []byte { return []byte(name) })
	for _, p := range a.led {
		m.Partitions = append(m.Partitions, uint32(p.partition))
		m.Behind = append(m.Behind, sentAt-p.at)
		m.Awaited = append(m.Awaited, p.awaited)
	}
	return codec.AppendProto(nil, m)
}

func decodeAck(body []byte, sentAt int64) (*ack, error) {
	var m heartbeatpb.Ack
	if err := codec.UnmarshalStrict(body, &m); err != nil {
		return nil, err
	}
	if len(m.Behind) != len(m.Partitions) || len(m.Awaited) != len(m.Partitions) {
		return nil, fmt.Errorf("%w: the lists of a heartbeat's ack differ in length", codec.ErrMalformed)
	}
	a := &ack{skew: m.Skew, disputedSkew: m.DisputedSkew, confirmedAhead: m.ConfirmedAhead, released: m.Released, awaited: append([]uint64(nil), m.AwaitedRetries...)}
	a.turnout = turnout{Tenants: int(m.Tenants), Overdue: int(m.OverdueTenants)}
	a.turnout.Named = codec.Convert(m.OverdueNames, func(name []byte) string { return string(name) })
	for i, p := range m.Partitions {
		a.led = append(a.led, partitionAck{partition: model.Partition(p), at: sentAt - m.Behind[i], awaited: m.Awaited[i]})
	}
	return a, nil
}

// A question asks a node about one tenant in some of its partitions.
type question struct {
	watermark.Terms
	Partitions []model.Partition
	// A release may be of one Source only, or declare nodes Dead instead.
	Source string
	Dead   []rpc.NodeID
}

func encodeQuestions(questions []question) []byte {
	return codec.AppendProto(nil, &heartbeatpb.Questions{Questions: codec.Convert(questions, func(q question) *heartbeatpb.Question {
		return &heartbeatpb.Question{
			Terms: q.ToProto(), Partitions: partitionsToProto(q.Partitions),
			Source: []byte(q.Source), Dead: codec.Convert(q.Dead, func(id rpc.NodeID) uint64 { return uint64(id) }),
		}
	})})
}

func decodeQuestions(body []byte) ([]question, error) {
	var m heartbeatpb.Questions
	if err := codec.UnmarshalStrict(body, &m); err != nil {
		return nil, err
	}
	return codec.Convert(m.Questions, func(q *heartbeatpb.Question) question {
		return question{
			Terms: watermark.TermsFromProto(q.Terms), Partitions: partitionsFromProto(q.Partitions),
			Source: string(q.Source), Dead: codec.Convert(q.Dead, func(id uint64) rpc.NodeID { return rpc.NodeID(id) }),
		}
	}), nil
}

// A reading is one replica's outlook for one tenant, and the time of its last
// tick. Both are zero if the node has no such replica.
type reading struct {
	watermark.Outlook
	Tick int64
}

// after reports whether r comes from a replica that has applied more of the log.
func (r reading) after(other reading) bool {
	return cmp.Or(cmp.Compare(r.Tenant, other.Tenant), cmp.Compare(r.Tick, other.Tick)) > 0
}

func encodeReadings(readings []reading) []byte {
	return codec.AppendProto(nil, &heartbeatpb.Readings{Readings: codec.Convert(readings, func(r reading) *heartbeatpb.Reading {
		return &heartbeatpb.Reading{
			Outlook: r.Append(nil), Tick: r.Tick, Written: r.Written, Date: uint32(r.Date), OnTimeSince: r.OnTimeSince, LateWrites: r.LateWrites.ToProto(""),
			Waits: codec.Convert(r.Waits, watermark.Wait.ToProto), GivenUp: codec.Convert(r.GivenUp, watermark.Wait.ToProto),
		}
	})})
}

func decodeReadings(body []byte) ([]reading, error) {
	var m heartbeatpb.Readings
	if err := codec.UnmarshalStrict(body, &m); err != nil {
		return nil, err
	}
	readings := make([]reading, len(m.Readings))
	for i, encoded := range m.Readings {
		r := codec.NewReader(encoded.Outlook)
		readings[i] = reading{Outlook: watermark.ReadOutlook(r), Tick: encoded.Tick}
		readings[i].Written, readings[i].Date = encoded.Written, watermark.DateVerdict(encoded.Date)
		readings[i].OnTimeSince = encoded.OnTimeSince
		readings[i].LateWrites = codec.Convert(encoded.LateWrites, watermark.LateWriteFromProto)
		readings[i].Waits = codec.Convert(encoded.Waits, watermark.WaitFromProto)
		readings[i].GivenUp = codec.Convert(encoded.GivenUp, watermark.WaitFromProto)
		if err := r.Finish(); err != nil {
			return nil, err
		}
	}
	return readings, nil
}
