package heartbeat

import (
	"context"
	"slices"
	"sync"

	"github.com/harborlight/tidemark/internal/rpc"
)

// This file asks for the witnesses to the time that heartbeats do not bring: the clocks of the nodes without an intake, and
// the senders that contradict a step elsewhere. Both count only in defence of the running time, so asking never moves it.

// canvassEvery is how often the members are asked while the running time is challenged.
const canvassEvery = 5 * second

// A canvass is what the other members last said of the time. The Proposer's lock guards it.
type canvass struct {
	busy bool
	next int64 // when to ask again, in monotonic time
	// walls are the machines' clocks of the members without an intake, less monotonic time. It is nil until they have been
	// asked about the present challenge.
	walls map[rpc.NodeID]int64
}

// bystanders returns the other members that send no heartbeats.
func (p *Proposer) bystanders(intakes []rpc.NodeID) []rpc.NodeID {
	return slices.DeleteFunc(slices.Clone(p.cfg.Members()), func(id rpc.NodeID) bool {
		return id == p.cfg.Network.Self() || slices.Contains(intakes, id)
	})
}

// defenders returns the voices of the bystanders whose clocks carry on the running time, if the voices heard challenge it.
// Until they have answered, they are taken to show what this node's machine does.
func (p *Proposer) defenders(heard []voice, mono int64) (voices []voice) {
	if p.challenged = p.agreement.isChallenged(heard, mono); !p.challenged {
		p.canvass.walls = nil
		return nil
	}
	for _, id := range p.unheard {
		wall := p.cfg.Clock.Now().UnixMilli()
		if p.canvass.walls != nil {
			wall = mono + p.canvass.walls[id]
		}
		voices = append(voices, voice{node: id, time: wall, senders: sendersSilent})
	}
	return near(voices, mono+p.agreement.offset)
}

// askAround begins a canvass, if one is due. It asks the bystanders while the running time is challenged, and the other
// intakes while this node's is on its way to believing a step for want of senders.
func (p *Proposer) askAround(ctx context.Context, intakes []rpc.NodeID, mono int64) {
	t := p.cfg.Time
	var bystanders []rpc.NodeID
	if p.challenged {
		bystanders = p.unheard
	}
	if at := t.steppedAt.Load(); at == 0 || mono-at < stepTrialAlone/2 {
		intakes = nil
	}
	asked := slices.DeleteFunc(slices.Concat(bystanders, intakes), func(id rpc.NodeID) bool { return id == p.cfg.Network.Self() })
	if len(asked) == 0 || p.canvass.busy || mono < p.canvass.next {
		return
	}
	p.canvass.busy, p.canvass.next = true, mono+canvassEvery
	p.pings.Go(func() {
		answers := askAllForTime(ctx, p.cfg.Network, asked)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.canvass.busy = false
		if len(bystanders) > 0 {
			p.canvass.walls = map[rpc.NodeID]int64{}
		}
		for i, told := range answers {
			if i < len(bystanders) {
				p.canvass.walls[asked[i]] = told.Now + told.WallAhead - mono
			} else if abs(told.Now-mono-t.own.Load()) <= tolerance && (told.OnTrial || !told.Unvouched) {
				t.upheldAt.Store(max(t.upheldAt.Load(), mono-told.Tried))
			}
		}
	})
}

// askAllForTime leaves the answer of a node that gives none zero, which is far from any time.
func askAllForTime(ctx context.Context, network rpc.Caller, nodes []rpc.NodeID) []toldTime {
	answers := make([]toldTime, len(nodes))
	var calls sync.WaitGroup
	for i, id := range nodes {
		calls.Go(func() {
			if told, err := askTime(ctx, network, id); err == nil {
				answers[i] = told
			}
		})
	}
	calls.Wait()
	return answers
}
