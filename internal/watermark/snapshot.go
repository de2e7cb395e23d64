package watermark

import (
	"encoding/binary"
	"fmt"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/rpc"
)

const snapshotVersion = 5

// Snapshot returns the whole state. Equal states give equal bytes.
func (s *State) Snapshot() []byte {
	s.mu.RLock()
	defer s.mu.RUnlock()
	b := codec.AppendVarints([]byte{snapshotVersion}, s.Clock(), s.now, int64(s.version))
	b = codec.AppendList(b, s.roster, appendIntake)
	b = appendByTenant(b, s.troubles, func(b []byte, troubles []trouble) []byte { return codec.AppendList(b, troubles, appendTrouble) })
	b = codec.AppendList(b, s.losses, appendLoss)
	b = appendByTenant(b, s.releases, binary.AppendVarint)
	return appendByTenant(b, s.laggards, appendLaggards)
}

// Restore is the inverse of Snapshot.
func Restore(snapshot []byte) (*State, error) {
	r := codec.NewReader(snapshot)
	r.Version(snapshotVersion)
	s := &State{}
	s.clock.Store(r.Varint())
	s.now, s.version = r.Varint(), uint64(r.Varint())
	s.roster = codec.ReadList(r, readIntake)
	s.troubles = readByTenant(r, func(r *codec.Reader) []trouble { return codec.ReadList(r, readTrouble) })
	s.losses = codec.ReadList(r, readLoss)
	s.releases = readByTenant(r, (*codec.Reader).Varint)
	s.laggards = readByTenant(r, readLaggards)
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("watermark snapshot: %w", err)
	}
	return s, nil
}

func appendIntake(b []byte, in Intake) []byte {
	b = codec.AppendString(binary.LittleEndian.AppendUint64(b, uint64(in.ID)), in.Name)
	b = codec.AppendVarints(b, in.Run, in.Joined, in.At)
	return codec.AppendBool(codec.AppendBool(codec.AppendBool(b, in.Away), in.Unready), in.Leaving)
}

func readIntake(r *codec.Reader) Intake {
	return Intake{
		ID: rpc.NodeID(r.Uint64()), Name: r.Text(), Run: r.Varint(), Joined: r.Varint(), At: r.Varint(),
		Away: r.Bool(), Unready: r.Bool(), Leaving: r.Bool(),
	}
}

func appendCeiling(b []byte, c ceiling) []byte { return codec.AppendVarints(b, c.mark, c.clock) }

func readCeiling(r *codec.Reader) ceiling { return ceiling{r.Varint(), r.Varint()} }

func appendTrouble(b []byte, p trouble) []byte {
	b = appendCeiling(appendCeiling(append(b, byte(p.kind)), p.from), p.own)
	b = codec.AppendBool(codec.AppendVarints(b, p.to, p.since, p.until), p.unread)
	b = codec.AppendList(appendUpload(b, p.upload), p.newSeries, appendPattern)
	b = binary.AppendVarint(appendWitness(b, p.witness.id, p.witness.longest), p.witness.placed)
	b = binary.LittleEndian.AppendUint64(b, uint64(p.intake))
	return codec.AppendString(codec.AppendString(codec.AppendString(b, p.sender), p.reason), p.detail)
}

func readTrouble(r *codec.Reader) trouble {
	return trouble{
		kind: readKind(r), from: readCeiling(r), own: readCeiling(r), to: r.Varint(), since: r.Varint(), until: r.Varint(),
		unread: r.Bool(), upload: readUpload(r), newSeries: codec.ReadList(r, readPattern), witness: readPlacedWitness(r),
		intake: rpc.NodeID(r.Uint64()), sender: r.Text(), reason: r.Text(), detail: r.Text(),
	}
}

func readPlacedWitness(r *codec.Reader) (w witness) {
	w.id, w.longest = readWitness(r)
	w.placed = r.Varint()
	return w
}

func appendLoss(b []byte, l *loss) []byte {
	b = codec.AppendString(binary.LittleEndian.AppendUint64(b, uint64(l.intake)), l.name)
	b = codec.AppendBool(append(b, byte(l.manner)), l.total)
	b = codec.AppendBool(codec.AppendVarints(b, l.clock, l.at, l.frozen, l.back, l.last, l.nextCall, l.deadline), l.moved)
	return appendByTenant(appendByTenant(b, l.held, appendCeiling), l.rolls, appendRoll)
}

func readLoss(r *codec.Reader) *loss {
	l := &loss{
		intake: rpc.NodeID(r.Uint64()), name: r.Text(), manner: manner(r.Byte()), total: r.Bool(),
		clock: r.Varint(), at: r.Varint(), frozen: r.Varint(), back: r.Varint(), last: r.Varint(),
	}
	if l.manner > unreachable {
		r.Fail("loss of unknown manner %d", l.manner)
	}
	l.nextCall, l.deadline, l.moved = r.Varint(), r.Varint(), r.Bool()
	l.held, l.rolls = readByTenant(r, readCeiling), readByTenant(r, readRoll)
	for _, roll := range l.rolls {
		if !roll.done {
			l.unanswered++
		}
	}
	return l
}

func appendRoll(b []byte, r *roll) []byte {
	b = codec.AppendVarints(b, int64(r.series), int64(r.missing), r.tail, r.early, r.gap)
	return codec.AppendBool(codec.AppendBool(b, r.stale), r.done)
}

func readRoll(r *codec.Reader) *roll {
	return &roll{series: int(r.Varint()), missing: int(r.Varint()), tail: r.Varint(), early: r.Varint(), gap: r.Varint(), stale: r.Bool(), done: r.Bool()}
}

func appendLaggards(b []byte, known map[uint32]laggard) []byte {
	return codec.AppendMap(b, known, func(b []byte, id uint32, l laggard) []byte {
		return codec.AppendVarints(appendStream(b, Stream{id, l.usual}), l.trial, l.since, l.seen)
	})
}

func readLaggards(r *codec.Reader) map[uint32]laggard {
	known := map[uint32]laggard{}
	for n := r.Count(5); n > 0 && r.Err() == nil; n-- {
		s := readStream(r)
		known[s.ID] = laggard{usual: s.Age, trial: r.Varint(), since: r.Varint(), seen: r.Varint()}
	}
	return known
}

func appendByTenant[T any](b []byte, m map[string]T, appendOne func([]byte, T) []byte) []byte {
	return codec.AppendMap(b, m, func(b []byte, id string, v T) []byte { return appendOne(codec.AppendString(b, id), v) })
}

func readByTenant[T any](r *codec.Reader, readOne func(*codec.Reader) T) map[string]T {
	m := map[string]T{}
	for n := r.Count(2); n > 0 && r.Err() == nil; n-- {
		id := r.Text()
		m[id] = readOne(r)
	}
	return m
}
