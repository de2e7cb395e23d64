package heartbeat

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

// An intake that is cut off from only some nodes stays ready, and refuses the writes that
// need them. Their partitions must hear of that, so its beats go to them through another node.
// Where there is no such route, the partitions on each side must be told that the other may be alive.

// detours has an entry for each node whose last direct call failed: the go-between, or zero if none has been chosen.
type detours map[rpc.NodeID]rpc.NodeID

// detoursFor returns the go-betweens for one beat's messages.
func (b *Sender) detoursFor(messages map[rpc.NodeID]*message) detours {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.detours, func(to, _ rpc.NodeID) bool { return messages[to] == nil })
	for to, via := range b.detours {
		if via == 0 {
			b.detours[to] = b.goBetweenAfter(b.cfg.Network.Self())
		}
	}
	return maps.Clone(b.detours)
}

// goBetweenAfter takes the nodes that answer directly in turn. It is zero if there are none.
func (b *Sender) goBetweenAfter(last rpc.NodeID) rpc.NodeID {
	near := slices.DeleteFunc(slices.Sorted(maps.Keys(b.listeners)), func(id rpc.NodeID) bool {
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
func (b *Sender) noteRoute(to, via rpc.NodeID, err error) {
	if via == 0 && err != nil && !errors.Is(err, rpc.ErrConnectionRefused) {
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
func (b *Sender) beyondReach() map[rpc.NodeID]bool {
	far := maps.Clone(b.silent)
	maps.DeleteFunc(far, func(id rpc.NodeID, _ bool) bool { return b.listeners[id] != nil })
	return far
}

// mayBeSplit reports whether those could be a majority of a partition, which would keep the intakes among them
// ready. Half will do, since a partition that is moving has a replica too many.
func mayBeSplit(beyondReach map[rpc.NodeID]bool, abreast partitionSet, partitions int, placement Placement) bool {
	if len(beyondReach) == 0 {
		return false
	}
	for p := range model.Partition(partitions) {
		replicas := placement.Replicas(p)
		far := 0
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

func (b *Sender) call(ctx context.Context, to, via rpc.NodeID, body []byte) ([]byte, error) {
	if via == 0 {
		return b.cfg.Network.Call(ctx, to, rpc.Control, methodBeat, body)
	}
	return b.cfg.Network.Call(ctx, via, rpc.Control, methodRelay, append(binary.LittleEndian.AppendUint64([]byte{wireVersion}, uint64(to)), body...))
}

func (r *Proposer) relay(ctx context.Context, _ rpc.NodeID, body []byte) ([]byte, error) {
	in := codec.NewReader(body)
	in.Version(wireVersion)
	to := rpc.NodeID(in.Uint64())
	beat := in.Rest()
	if err := in.Finish(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, beatTimeout)
	defer cancel()
	return r.cfg.Network.Call(ctx, to, rpc.Control, methodBeat, beat)
}
