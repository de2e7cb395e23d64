package decode

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"sync"

	"github.com/zeebo/xxh3"
)

// Naming a series leaves out some things that tell senders apart: the id of a process, the version of a library, the
// spelling of a name. A hash of those is the sender's variant. When one variant follows another, as after a restart or an
// upgrade, the series must go on. But if they take turns, both are running, and the one that returns gets senderLabel.

var senderLabel = []byte("tidemark_sender")

// longestTurn is PromQL's lookback. A variant that returns after longer has ended, and begun again.
const longestTurn = 300_000

// A turn is one point of a series, by one of its variants.
type turn struct {
	// series is a hash of its tenant and labels, which is the same at every node.
	series, variant uint64
	// start is the stream's start time, if it has one. A process that has taken over an earlier one's id has another.
	start uint64
	t     int64
}

// Turns remembers who last wrote each series through a node. It has one slot for each hash, so a series may be forgotten.
// The zero value is empty, takes no memory until it is used, and is safe for concurrent use.
type Turns [64]struct {
	sync.Mutex
	slots []turnSlot
}

// A turnSlot has the latest turns of different variants, newest first.
type turnSlot struct {
	series uint64
	latest [3]pastTurn
	// mirrored says that two variants have had the same time, as when one sender writes to two buckets. They are left
	// together: equal values make one point, and a second value is refused.
	mirrored bool
}

type pastTurn struct {
	variant uint64
	// t is the low half of a turn's, and start a hash.
	t     uint32
	start uint16
	// returned says that another variant had had a turn since this one's last.
	returned bool
}

// take notes a turn. It reports whether its variant has to leave the series, and which other it has met there.
func (all *Turns) take(now turn) (other uint64, leaves bool) {
	const slotsPerLock, prime16 = 2048, 65521
	stripe := &all[now.series%uint64(len(all))]
	stripe.Lock()
	defer stripe.Unlock()
	if stripe.slots == nil {
		stripe.slots = make([]turnSlot, slotsPerLock)
	}
	slot := &stripe.slots[now.series>>32%slotsPerLock]
	own := pastTurn{variant: now.variant, t: uint32(now.t), start: uint16(now.start % prime16)}
	if slot.series == now.series {
		other = slot.latest[0].variant
		return other, slot.take(own)
	}
	// If every series took the slot at once, none would be seen twice on a node that has more series than slots.
	// So each may do that only in one of 16 periods, of about four minutes each.
	isDue := (now.series>>8+uint64(now.t>>18))%16 == 0
	if isDue || slot.series == 0 || int32(own.t-slot.latest[0].t) > longestTurn {
		*slot = turnSlot{series: now.series, latest: [3]pastTurn{own}}
	}
	return 0, false
}

// take has a variant leave when it returns for the second time in a row. Once may be the last flush of a process
// whose successor has begun.
func (s *turnSlot) take(own pastTurn) (leaves bool) {
	age := func(p pastTurn) int32 { return int32(own.t - p.t) }
	last, place := s.latest[0], len(s.latest)-1
	// With more variants than places, the oldest keeps its own until it can return.
	if oldest := s.latest[place]; oldest.variant != 0 && age(oldest) <= longestTurn {
		place--
	}
	for i, p := range s.latest {
		switch {
		case p.variant != own.variant:
			s.mirrored = s.mirrored || (p.variant != 0 && age(p) == 0 && p.start == own.start)
		case i == 0:
			place, own.returned = i, p.returned
		default:
			place, own.returned = i, p.start == own.start && 0 < age(last) && age(last) < age(p) && age(p) <= longestTurn
			// From the last place, it has met two others, and may not get that place again.
			leaves = own.returned && (p.returned || (i == len(s.latest)-1 && age(s.latest[1]) < age(p)))
		}
	}
	if leaves && !s.mirrored {
		copy(s.latest[place:], s.latest[place+1:])
		s.latest[len(s.latest)-1] = pastTurn{}
		return true
	}
	copy(s.latest[1:place+1], s.latest[:place])
	s.latest[0] = own
	return false
}

func appendStreamKey(dst []byte, series, variant uint64) []byte {
	var text [8]byte
	binary.LittleEndian.PutUint64(text[:], variant)
	return strconv.AppendUint(append(dst, "stream/"...), xxh3.HashSeed(text[:], series), 36)
}

// senderOf returns the value of senderLabel for a point, or nil if it needs none.
func (b *Builder) senderOf(metric []byte, now turn) []byte {
	var buffer [24]byte
	if len(b.rules.Learned) > 0 {
		key := appendStreamKey(buffer[:0], now.series, now.variant)
		if known, ok := b.rules.Learned[string(key)]; ok {
			if known.NeedsRenewal(b.rules.Now) {
				b.learn(string(key), nil)
			}
			return strconv.AppendUint(nil, now.variant, 36)
		}
	}
	other, found := b.rules.Turns.take(now)
	if !found {
		return nil
	}
	if _, hasLeft := b.rules.Learned[string(appendStreamKey(buffer[:0], now.series, other))]; !hasLeft {
		b.learn(string(appendStreamKey(buffer[:0], now.series, now.variant)), nil)
		if b.Respelt == "" {
			b.Respelt = fmt.Sprintf("two senders take turns in a series of %s, and cannot be kept apart just now; "+
				"give each a label of its own", bare(metric))
		}
	}
	return nil
}
