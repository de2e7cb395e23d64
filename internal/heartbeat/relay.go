package heartbeat

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/peer"
	"github.com/harborlight/tidemark/internal/series"
)

// An intake that is cut off from only some nodes stays ready, and refuses the writes that
// need them. Their partitions must hear of that, so its beats go to them through another node.
// Where there is no such route, the partitions on each side must be told that the other may be alive.

// detours has an entry for each node whose last direct call failed: the go-between, or zero if none has been chosen.
type detours map[peer.ID]peer.ID

// detoursFor returns the go-betweens for one beat's messages.
func (b *Beacon) detoursFor(messages map[peer.ID]*message) detours {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.detours, func(to, _ peer.ID) bool { return messages[to] == nil })
	for to, via := range b.detours {
		if via == 0 {
			b.detours[to] = b.goBetweenAfter(b.cfg.Network.Self())
		}
	}
	return maps.Clone(b.detours)
}

// goBetweenAfter takes the nodes that answer directly in turn. It is zero if there are none.
func (b *Beacon) goBetweenAfter(last peer.ID) peer.ID {
	near := slices.DeleteFunc(slices.Sorted(maps.Keys(b.listeners)), func(id peer.ID) bool {
		_, far := b.detours[id]
		return far || id == b.cfg.Network.Self()
	})
	if len(near) == 0 {
		return 0
	}
	i, _ := slices.BinarySearch(near, last+1)
	return near[i%len(near)]
}

// noteRoute takes the outcome of a call, which was direct if via is zero.
func (b *Beacon) noteRoute(to, via peer.ID, err error) {
	if via == 0 && err != nil && !errors.Is(err, peer.ErrAbsent) {
		b.silent[to] = true
	} else if via == 0 {
		delete(b.silent, to)
	}
	switch current, far := b.detours[to]; {
	case via == 0 && err == nil:
		delete(b.detours, to)
	case via == 0 && !far:
		b.detours[to] = 0
	case via != 0 && via == current && err != nil:
		b.detours[to] = b.goBetweenAfter(via)
	}
}

// beyondReach returns the nodes that may be running, but answer by no route.
func (b *Beacon) beyondReach() map[peer.ID]bool {
	far := maps.Clone(b.silent)
	maps.DeleteFunc(far, func(id peer.ID, _ bool) bool { return b.listeners[id] != nil })
	return far
}

// mayBeSplit reports whether those could be a majority of a partition, which would keep the intakes among them
// ready. Half will do, since a partition that is moving has a replica too many.
func mayBeSplit(beyondReach map[peer.ID]bool, abreast partitionSet, partitions int, placement Placement) bool {
	if len(beyondReach) == 0 {
		return false
	}
	for p := range series.Partition(partitions) {
		replicas, far := placement.Replicas(p), 0
		for _, id := range replicas {
			if beyondReach[id] {
				far++
			}
		}
		if 2*far >= len(replicas) && !abreast.has(p) {
			return true
		}
	}
	return false
}

func (b *Beacon) call(ctx context.Context, to, via peer.ID, body []byte) ([]byte, error) {
	if via == 0 {
		return b.cfg.Network.Call(ctx, to, peer.Control, methodBeat, body)
	}
	return b.cfg.Network.Call(ctx, via, peer.Control, methodRelay, append(binary.LittleEndian.AppendUint64([]byte{wireVersion}, uint64(to)), body...))
}

func (r *Recorder) relay(ctx context.Context, _ peer.ID, body []byte) ([]byte, error) {
	in := codec.NewReader(body)
	in.Version(wireVersion)
	to, beat := peer.ID(in.Uint64()), in.Rest()
	if err := in.Finish(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, beatTimeout)
	defer cancel()
	return r.cfg.Network.Call(ctx, to, peer.Control, methodBeat, beat)
}
