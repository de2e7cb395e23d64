package watermark

import (
	"encoding/binary"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	entryVersion = 4

	kindTick    = 1
	kindRelease = 2
)

// A Tick is what a partition's leader writes into the log each second.
type Tick struct {
	// Now is the cluster's time as the leader sees it. The clock goes no further.
	Now int64
	// All, unless it is zero, says that every intake on version Roster of the
	// roster has sent a beat at or after this time. Only those with news are in Beats.
	All    int64
	Roster uint64
	Beats  []Heartbeat
	// Lost are the intakes that have fallen silent.
	Lost []rpc.NodeID
}

// A Heartbeat is an intake's word that every request it had seen by At was
// acknowledged, rejected for good, or is under one of its holds.
type Heartbeat struct {
	Intake rpc.NodeID
	// Run changes whenever the intake may have missed senders without a record:
	// it restarted, was paused, or told its load balancer to stay away.
	Run int64
	At  int64
	// Name is the address at which senders know the intake.
	Name string
	// Unready says that it has yet to tell load balancers to come.
	Unready bool
	// Leaving says that it still serves, but has told load balancers to stay away. Goodbye follows.
	Leaving, Goodbye bool
	// Split says that the nodes which it cannot reach may be a majority of some partition, and so be serving.
	Split bool
	// Unreachable says that senders seem unable to reach any intake, as when the load balancer is down.
	Unreachable bool
	Holds       []Hold
	// Stored are requests that it has accepted, and that a partition may be awaiting as retries.
	Stored []Upload
}

// An Upload identifies a write request across its tries.
type Upload struct {
	// Key is a hash of its first point or, if it was not read, of its sender and length. It is zero if nothing is known.
	Key uint64
	// Length is that of its body. A retry may have gained points, but a shorter one does not stand for it.
	Length int64
}

func appendUpload(b []byte, u Upload) []byte {
	return binary.AppendVarint(binary.AppendUvarint(b, u.Key), u.Length)
}

func readUpload(r *codec.Reader) Upload { return Upload{Key: r.Uvarint(), Length: r.Varint()} }

// Kind is what an intake saw that made it place a hold.
type Kind uint8

// The kinds of hold.
const (
	Refused  Kind = iota // Tidemark could not take a request, and may have failed any sender of the tenant
	InFlight             // a request has no answer yet
	Backlog              // a request was accepted late, so more may follow
	Failed               // a request will be sent again for a reason of its own: its sender went away, or it had series beyond a limit
)

// A Hold asks a partition to keep one tenant's watermark back until its clock reaches Until.
type Hold struct {
	Terms
	Kind Kind
	// Points between From and To are on their way. A refusal has no To: it holds all that come later.
	From, To int64
	// Unread says that those times are a guess, since the request was not decoded. It may be a retry, with older points.
	Unread bool
	// Upload is the request that failed or is unread, if the hold is for only one.
	Upload Upload
	// NewSeries describe the series of the request that a limit kept from being created.
	NewSeries Patterns
	// Streams are all those that the points belong to, or none if that is not known.
	Streams []Stream
	// Witness is one series of a backlog. If Longest is set, the hold lasts beyond Until for as
	// long as that series is not written again, but not beyond Longest.
	Witness model.SeriesID
	Longest int64
	// Seen is when the intake saw the cause. A release voids what was seen before it.
	Seen, Until int64
	// An empty Detail leaves the last one standing.
	Sender, Reason, Detail string
}

// Encode returns the log entry.
func (t *Tick) Encode() []byte {
	b := binary.AppendVarint([]byte{entryVersion, kindTick}, t.Now)
	b = codec.AppendBool(b, t.All != 0)
	if t.All != 0 {
		b = binary.AppendVarint(b, t.Now-t.All)
		b = binary.AppendUvarint(b, t.Roster)
	}
	b = codec.AppendCount(b, len(t.Beats))
	for i := range t.Beats {
		b = t.Beats[i].Append(b)
	}
	b = codec.AppendCount(b, len(t.Lost))
	for _, id := range t.Lost {
		b = binary.LittleEndian.AppendUint64(b, uint64(id))
	}
	return b
}

// DecodeTick is the inverse of Tick.Encode.
func DecodeTick(entry []byte) (*Tick, error) {
	r := codec.NewReader(entry)
	r.Version(entryVersion)
	if kind := r.Byte(); kind != kindTick {
		r.Fail("entry of unknown kind %d", kind)
	}
	t := &Tick{Now: r.Varint()}
	if r.Bool() {
		t.All, t.Roster = t.Now-r.Varint(), r.Uvarint()
	}
	for range r.Count(minBeatSize) {
		t.Beats = append(t.Beats, ReadBeat(r))
	}
	for range r.Count(8) {
		t.Lost = append(t.Lost, rpc.NodeID(r.Uint64()))
	}
	return t, r.Finish()
}

const (
	minBeatSize = 14
	minHoldSize = 9
)

// flags are in the order of their bits, the lowest first.
func (beat *Heartbeat) flags() [5]*bool {
	return [...]*bool{&beat.Unready, &beat.Leaving, &beat.Goodbye, &beat.Split, &beat.Unreachable}
}

// Append appends the beat. Holds share their texts, since a thousand tenants
// are usually refused for one reason.
func (beat *Heartbeat) Append(b []byte) []byte {
	b = binary.LittleEndian.AppendUint64(b, uint64(beat.Intake))
	b = binary.AppendVarint(b, beat.At)
	b = binary.AppendVarint(b, beat.At-beat.Run)
	b = codec.AppendString(b, beat.Name)
	var bits byte
	for i, flag := range beat.flags() {
		if *flag {
			bits |= 1 << i
		}
	}
	b = codec.AppendList(append(b, bits), beat.Stored, appendUpload)

	numbers := map[string]int{}
	var texts []string
	for _, h := range beat.Holds {
		for _, s := range [...]string{h.Sender, h.Reason, h.Detail} {
			if _, ok := numbers[s]; !ok {
				numbers[s] = len(texts)
				texts = append(texts, s)
			}
		}
	}
	b = codec.AppendCount(b, len(texts))
	for _, s := range texts {
		b = codec.AppendString(b, s)
	}
	b = codec.AppendCount(b, len(beat.Holds))
	for _, h := range beat.Holds {
		b = append(h.Terms.Append(b), byte(h.Kind))
		b = binary.AppendVarint(b, beat.At-h.Seen)
		b = binary.AppendVarint(b, h.Until-beat.At)
		b = codec.AppendBool(b, h.Unread)
		b = binary.AppendVarint(b, h.Seen-h.From)
		if h.Kind != Refused {
			b = binary.AppendVarint(b, h.To-h.From)
			b = appendUpload(b, h.Upload)
			b = codec.AppendList(b, h.Streams, appendStream)
			b = codec.AppendList(b, h.NewSeries, appendPattern)
			b = appendWitness(b, h.Witness, h.Longest)
		}
		for _, s := range [...]string{h.Sender, h.Reason, h.Detail} {
			b = codec.AppendCount(b, numbers[s])
		}
	}
	return b
}

// ReadBeat reads what Heartbeat.Append wrote.
func ReadBeat(r *codec.Reader) Heartbeat {
	beat := Heartbeat{Intake: rpc.NodeID(r.Uint64()), At: r.Varint()}
	beat.Run, beat.Name = beat.At-r.Varint(), r.Text()
	bits := r.Byte()
	for _, flag := range beat.flags() {
		*flag = bits&1 != 0
		bits = bits >> 1
	}
	if bits != 0 {
		r.Fail("a beat with unknown flags")
	}
	beat.Stored = codec.ReadList(r, readUpload)

	texts := make([]string, r.Count(1))
	for i := range texts {
		texts[i] = r.Text()
	}
	text := func() string {
		i := r.Uvarint()
		if i >= uint64(len(texts)) {
			r.Fail("text %d of %d", i, len(texts))
			return ""
		}
		return texts[i]
	}
	for range r.Count(minHoldSize) {
		h := Hold{Terms: ReadTerms(r), Kind: readKind(r), Seen: beat.At - r.Varint(), Until: beat.At + r.Varint()}
		h.Unread = r.Bool()
		h.From = h.Seen - r.Varint()
		if h.Kind != Refused {
			h.To = h.From + r.Varint()
			h.Upload = readUpload(r)
			h.Streams = codec.ReadList(r, readStream)
			h.NewSeries = codec.ReadList(r, readPattern)
			h.Witness, h.Longest = readWitness(r)
		}
		h.Sender, h.Reason, h.Detail = text(), text(), text()
		beat.Holds = append(beat.Holds, h)
	}
	return beat
}

func appendWitness(b []byte, id model.SeriesID, longest int64) []byte {
	b = binary.AppendVarint(b, longest)
	if longest == 0 {
		return b
	}
	return model.AppendID(b, id)
}

func readWitness(r *codec.Reader) (id model.SeriesID, longest int64) {
	longest = r.Varint()
	if longest != 0 {
		id = model.ReadID(r)
	}
	return id, longest
}

func appendStream(b []byte, s Stream) []byte {
	return binary.AppendVarint(binary.AppendUvarint(b, uint64(s.ID)), s.Age)
}

func readStream(r *codec.Reader) Stream { return Stream{uint32(r.Uvarint()), r.Varint()} }

func readKind(r *codec.Reader) Kind {
	k := Kind(r.Byte())
	if k > Failed {
		r.Fail("hold of unknown kind %d", k)
	}
	return k
}

// Release returns the log entry that lets go of all that held a tenant's watermark at the given time.
func Release(tenant string, at int64) []byte {
	return codec.AppendString(binary.AppendVarint([]byte{entryVersion, kindRelease}, at), tenant)
}

func isRelease(entry []byte) bool { return len(entry) > 1 && entry[1] == kindRelease }

func decodeRelease(entry []byte) (tenant string, at int64, err error) {
	r := codec.NewReader(entry)
	r.Version(entryVersion)
	r.Byte()
	at, tenant = r.Varint(), r.Text()
	return tenant, at, r.Finish()
}

// CheckEntry returns the error that State.Apply would return for an entry.
func CheckEntry(entry []byte) error {
	if isRelease(entry) {
		_, _, err := decodeRelease(entry)
		return err
	}
	_, err := DecodeTick(entry)
	return err
}
