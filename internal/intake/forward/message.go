package forward

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	methodAppend   rpc.Method = "courier.deliver"
	methodProgress rpc.Method = "courier.progress"

	version = 2
)

// Class says what kind of points a parcel holds. Classes travel in separate messages.
type Class byte

// The numClasses.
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

// A Outcome is what became of a parcel.
type Outcome byte

// The numOutcomes. Only after Stored is all of a parcel in the log.
const (
	// Stored says that a majority of the partition's replicas has the parcel.
	Stored Outcome = iota
	// UnknownSeries says that some series need their labels.
	UnknownSeries
	// NoMemory is Unknown from a node that has no memory for those series.
	NoMemory
	// StaleLayout says that the tenant is wider than the parcel assumed.
	StaleLayout
	// Throttled says that the tenant has its share of the leader already.
	Throttled
	// Malformed says that the parcel will never be stored.
	Malformed

	// The Forwarder deals with these two itself.
	notLeader   // the node does not lead the partition
	unavailable // the partition can't store anything just now

	numOutcomes
)

// A Ack is a leader's answer about one parcel.
type Ack struct {
	Outcome Outcome
	// Series are the positions, rising, of the series that Unknown or NoMemory is about.
	Series []int
	// Detail explains NoMemory, Throttled and Malformed.
	Detail string

	leader rpc.NodeID // for elsewhere; 0 if unknown
}

// appendMessage writes items, of which those for one partition must be next to each other.
func appendMessage(dst []byte, id uint64, class Class, linger time.Duration, items []*Item) []byte {
	dst = append(dst, version, byte(class), byte(linger.Milliseconds()))
	dst = codec.AppendCount(binary.AppendUvarint(dst, id), len(items))
	for _, item := range items {
		dst = codec.AppendBytes(binary.AppendUvarint(dst, uint64(item.Partition)), item.Batch)
	}
	return dst
}

type message struct {
	id         uint64
	class      Class
	linger     time.Duration // how long others are worth waiting for
	partitions []model.Partition
	batches    [][]byte
}

func (m *message) decode(body []byte) error {
	r := codec.NewReader(body)
	r.Version(version)
	m.class, m.linger, m.id = Class(r.Byte()), time.Duration(r.Byte())*time.Millisecond, r.Uvarint()
	if m.class >= numClasses {
		r.Fail("unknown class %d", m.class)
	}
	n := r.Count(2)
	m.partitions = make([]model.Partition, n)
	m.batches = make([][]byte, n)
	for i := range n {
		m.partitions[i], m.batches[i] = model.Partition(r.Uvarint()), r.Bytes()
	}
	return r.Finish()
}

// An answer is a message's id and then any number of receipts, each behind its parcel's position.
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
	position, ack.Outcome = int(min(r.Uvarint(), math.MaxInt32)), Outcome(r.Byte())
	if ack.Outcome >= numOutcomes {
		r.Fail("unknown verdict %d", ack.Outcome)
	}
	if ack.Outcome == Stored {
		return position, ack
	}
	ack.leader, ack.Detail = rpc.NodeID(r.Uvarint()), r.Text()
	ack.Series = make([]int, r.Count(1))
	next := 0
	for i := range ack.Series {
		ack.Series[i] = next + int(min(r.Uvarint(), math.MaxInt32))
		next = ack.Series[i] + 1
	}
	return position, ack
}
