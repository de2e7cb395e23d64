package heartbeat

import (
	"cmp"
	"encoding/binary"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	methodBeat    rpc.Method = "heartbeat.beat"
	methodMarks   rpc.Method = "heartbeat.marks"
	methodExplain rpc.Method = "heartbeat.explain"
	methodRelease rpc.Method = "heartbeat.release"

	wireVersion = 4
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

// A message is one beat, as sent to one node.
type message struct {
	watermark.Heartbeat
	// vouches are the partitions for which no hold has been left out.
	vouches partitionSet
	// targets are the partitions of each hold. None means all.
	targets [][]model.Partition
}

func (m *message) encode() []byte {
	b := codec.AppendBytes(m.Append([]byte{wireVersion}), m.vouches)
	for _, partitions := range m.targets {
		b = model.AppendPartitions(b, partitions)
	}
	return b
}

func decodeMessage(body []byte) (*message, error) {
	r := codec.NewReader(body)
	r.Version(wireVersion)
	m := &message{Heartbeat: watermark.ReadBeat(r), vouches: r.Bytes()}
	for range m.Holds {
		m.targets = append(m.targets, model.ReadPartitions(r))
	}
	return m, r.Finish()
}

// A receipt answers a message.
type receipt struct {
	// skew, unless it is zero, is how far the intake's clock is ahead of the
	// cluster's. Its beats are being ignored.
	skew int64
	// released is the time of the latest release in the partitions that the node leads.
	released int64
	// awaited are the keys of failed requests whose retries those partitions await.
	awaited []uint64
	led     []standing
}

// standing is what a partition has committed of an intake's present run.
type standing struct {
	partition model.Partition
	at        int64 // of the last beat, or zero
	awaited   bool
}

func (rc *receipt) encode(beatAt int64) []byte {
	b := binary.AppendVarint(binary.AppendVarint([]byte{wireVersion}, rc.skew), rc.released)
	b = codec.AppendList(b, rc.awaited, binary.AppendUvarint)
	b = codec.AppendCount(b, len(rc.led))
	for _, s := range rc.led {
		b = codec.AppendBool(binary.AppendVarint(binary.AppendUvarint(b, uint64(s.partition)), beatAt-s.at), s.awaited)
	}
	return b
}

func decodeReceipt(body []byte, beatAt int64) (*receipt, error) {
	r := codec.NewReader(body)
	r.Version(wireVersion)
	rc := &receipt{skew: r.Varint(), released: r.Varint(), awaited: codec.ReadList(r, (*codec.Reader).Uvarint)}
	for range r.Count(3) {
		rc.led = append(rc.led, standing{model.ReadPartition(r), beatAt - r.Varint(), r.Bool()})
	}
	return rc, r.Finish()
}

// A question asks a node about one tenant in some of its partitions.
type question struct {
	watermark.Terms
	Partitions []model.Partition
}

func encodeQuestions(questions []question) []byte {
	b := codec.AppendCount([]byte{wireVersion}, len(questions))
	for _, q := range questions {
		b = model.AppendPartitions(q.Append(b), q.Partitions)
	}
	return b
}

func decodeQuestions(body []byte) ([]question, error) {
	r := codec.NewReader(body)
	r.Version(wireVersion)
	var questions []question
	for range r.Count(4) {
		questions = append(questions, question{watermark.ReadTerms(r), model.ReadPartitions(r)})
	}
	return questions, r.Finish()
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
	b := codec.AppendCount([]byte{wireVersion}, len(readings))
	for _, r := range readings {
		b = binary.AppendVarint(r.Append(b), r.Tick-r.Limit)
	}
	return b
}

func decodeReadings(body []byte) ([]reading, error) {
	r := codec.NewReader(body)
	r.Version(wireVersion)
	readings := make([]reading, r.Count(2))
	for i := range readings {
		outlook := watermark.ReadOutlook(r)
		readings[i] = reading{Outlook: outlook, Tick: outlook.Limit + r.Varint()}
	}
	return readings, r.Finish()
}
