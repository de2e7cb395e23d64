package forward

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
)

// These messages carry every point that is written, so they are encoded by hand and not with protobuf: a decoded batch
// is a slice of the message and not a copy, and acks are appended to a response of which a part has already been sent.
const (
	methodAppend   rpc.Method = "forward.append"
	methodProgress rpc.Method = "forward.progress"

	version = 2
	// withAges is the version of a message that has an age for each batch.
	withAges = 3
	// withVariants is the version of one that also has their variants.
	withVariants = 4
	// withMoved, from cluster version 12, is the version of one that also has their Item.Moved.
	withMoved = 5
)

// Class says what kind of points a batch holds. Classes travel in separate messages.
type Class byte

// The classes of points.
const (
	// Live points come from agents.
	Live Class = iota
	// Derived points are made inside the cluster, by rules.
	Derived
	// Backfill is history, and gives way to the others.
	Backfill

	numClasses
)

func (c Class) connClass() rpc.Class {
	if c == Backfill {
		return rpc.Bulk
	}
	return rpc.Write
}

// An Outcome says what became of a batch.
type Outcome byte

// The outcomes. Only after Stored, Conflict, Repeated, SecondWriter or Apart is all that counts of a batch in the log.
const (
	// Stored says that a majority of the partition's replicas has the batch.
	Stored Outcome = iota
	// UnknownSeries says that the leader does not know some series, which must be sent again with their labels.
	UnknownSeries
	// NoMemory is UnknownSeries from a leader that has no memory to create those series.
	NoMemory
	// StaleLayout says that the tenant has been resharded, and the batch was routed by its old layout.
	StaleLayout
	// Throttled says that the tenant already holds its share of the leader's memory. The batch may be sent again
	// shortly.
	Throttled
	// Malformed says that the batch will never be stored.
	Malformed

	// The Forwarder deals with these two itself.
	notLeader   // the node does not lead the partition
	unavailable // the partition can't store anything just now

	// Outdated says that the batch's tenant has been deleted, or that its labels were read by settings which have changed.
	// It must not be sent again.
	Outdated
	// Conflict says that the batch is stored, but that some series have a point which does not count, because they had
	// another value for its time.
	Conflict
	// Overtaken says that the batch has a point which a deletion names, and that its request may have reached the intake
	// before that deletion was called. Only a batch with an age gets this answer.
	Overtaken
	// Repeated says that the batch is stored, and that some series had one of its deltas already, although the leader
	// expects no retry. Only a batch with tallies gets this answer.
	Repeated
	// Uncompared says that the batch is stored ahead of the watermark, but that the leader cannot tell whether its points behind
	// that count. Only a live batch gets this answer, and none before cluster version 10.
	Uncompared
	// SecondWriter says that the batch is stored, but for the points of some series that have another writer. Only a batch
	// with variants gets this answer, and only at cluster version 11.
	SecondWriter
	// Apart says that some series have several writers, whose points have been stored apart. It wraps the batch's other outcome.
	Apart

	numOutcomes
)

// mayFollowStoring reports whether a batch that is sent again after this outcome may be in the log already.
func (o Outcome) mayFollowStoring() bool { return o == notLeader || o == unavailable || o == Throttled }

// An Ack is a leader's answer about one batch.
type Ack struct {
	Outcome Outcome
	// Series are the positions, rising, of the series that UnknownSeries, NoMemory, Conflict, Repeated, SecondWriter or Apart is about.
	Series []int
	// Detail explains NoMemory, Throttled, Malformed, Outdated and Uncompared. See also Loss and Rivalry.
	Detail string

	leader rpc.NodeID // for notLeader; 0 if unknown
}

// A Loss describes the points of a batch that do not count.
type Loss struct {
	// T is the time of one of them, in the first series that the ack names.
	T                  int64
	Points, Histograms int
}

func (l Loss) encode() string {
	return string(codec.AppendVarints(nil, l.T, int64(l.Points), int64(l.Histograms)))
}

// Loss returns that of a Conflict, if the leader has said it.
func (a *Ack) Loss() (_ Loss, ok bool) {
	r := codec.NewReader([]byte(a.Detail))
	loss := Loss{T: r.Varint(), Points: int(r.Varint()), Histograms: int(r.Varint())}
	return loss, r.Finish() == nil
}

// appendMessage writes items, of which those for one partition must be next to each other.
func appendMessage(dst []byte, cluster release.Version, id uint64, class Class, linger time.Duration, items []*Item) []byte {
	v := byte(version)
	if slices.ContainsFunc(items, func(item *Item) bool { return item.age > 0 }) {
		v = withAges
	}
	if slices.ContainsFunc(items, func(item *Item) bool { return len(item.Variants) > 0 }) {
		v = withVariants
	}
	if !cluster.WritesV11() && slices.ContainsFunc(items, func(item *Item) bool { return item.Moved }) {
		v = withMoved
	}
	dst = append(dst, v, byte(class), byte(linger.Milliseconds()))
	dst = codec.AppendCount(binary.AppendUvarint(dst, id), len(items))
	for _, item := range items {
		dst = codec.AppendBytes(binary.AppendUvarint(dst, uint64(item.Partition)), item.Batch)
		if v >= withAges {
			dst = binary.AppendUvarint(dst, uint64(item.age.Milliseconds()))
		}
		if v >= withVariants {
			dst = codec.AppendBytes(dst, item.Variants)
		}
		if v >= withMoved {
			dst = codec.AppendBool(dst, item.Moved)
		}
	}
	return dst
}

type message struct {
	id         uint64
	class      Class
	linger     time.Duration // how long the leader should wait for other messages
	partitions []model.Partition
	batches    [][]byte
	// ages has how long before the message each batch's request reached the intake, or 0.
	ages []time.Duration
	// variants is nil, or has each batch's Item.Variants.
	variants [][]byte
	// moved is nil, or has each batch's Item.Moved.
	moved []bool
}

func (m *message) variantsOf(i int) []byte {
	if m.variants == nil || len(m.variants[i]) == 0 {
		return nil
	}
	return m.variants[i]
}

func (m *message) isMoved(i int) bool { return m.moved != nil && m.moved[i] }

func (m *message) decode(body []byte) error {
	r := codec.NewReader(body)
	v := byte(version)
	if len(body) > 0 && withAges <= body[0] && body[0] <= withMoved {
		v = body[0]
	}
	r.Version(v)
	m.class = Class(r.Byte())
	m.linger = time.Duration(r.Byte()) * time.Millisecond
	m.id = r.Uvarint()
	if m.class >= numClasses {
		r.Fail("unknown class %d", m.class)
	}
	n := r.Count(2)
	m.partitions = make([]model.Partition, n)
	m.batches = make([][]byte, n)
	m.ages = make([]time.Duration, n)
	if m.variants = nil; v >= withVariants {
		m.variants = make([][]byte, n)
	}
	if m.moved = nil; v >= withMoved {
		m.moved = make([]bool, n)
	}
	for i := range n {
		m.partitions[i] = model.Partition(r.Uvarint())
		m.batches[i] = r.Bytes()
		if v >= withAges {
			m.ages[i] = time.Duration(min(r.Uvarint(), math.MaxInt32)) * time.Millisecond
		}
		if v >= withVariants {
			m.variants[i] = r.Bytes()
		}
		if v >= withMoved {
			m.moved[i] = r.Bool()
		}
	}
	return r.Finish()
}

// newResponse begins a response, which is a message's id followed by any number of acks, each after its batch's
// position.
func newResponse(id uint64, room int) []byte {
	return binary.AppendUvarint(append(make([]byte, 0, 1+binary.MaxVarintLen64+room), version), id)
}

func appendAck(dst []byte, position int, r Ack) []byte {
	dst = append(codec.AppendCount(dst, position), byte(r.Outcome))
	if r.Outcome == Stored {
		return dst
	}
	dst = codec.AppendString(binary.AppendUvarint(dst, uint64(r.leader)), r.Detail)
	dst = codec.AppendCount(dst, len(r.Series))
	next := 0
	for _, i := range r.Series {
		dst = codec.AppendCount(dst, i-next)
		next = i + 1
	}
	return dst
}

func openResponse(body []byte) (id uint64, acks *codec.Reader) {
	r := codec.NewReader(body)
	r.Version(version)
	return r.Uvarint(), r
}

func readAck(r *codec.Reader) (position int, ack Ack) {
	position = int(min(r.Uvarint(), math.MaxInt32))
	ack.Outcome = Outcome(r.Byte())
	if ack.Outcome >= numOutcomes {
		r.Fail("unknown outcome %d", ack.Outcome)
	}
	if ack.Outcome == Stored {
		return position, ack
	}
	ack.leader = rpc.NodeID(r.Uvarint())
	ack.Detail = r.Text()
	ack.Series = make([]int, r.Count(1))
	next := 0
	for i := range ack.Series {
		ack.Series[i] = next + int(min(r.Uvarint(), math.MaxInt32))
		next = ack.Series[i] + 1
	}
	return position, ack
}
