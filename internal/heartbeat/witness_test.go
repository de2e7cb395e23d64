package heartbeat

import (
	"context"
	"encoding/json"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

// sightings are a network on which every ping is refused, and each node tells what it has seen. One without an entry does not answer.
type sightings map[rpc.NodeID]sighting

func (sightings) Self() rpc.NodeID               { return 1 }
func (sightings) Handle(rpc.Method, rpc.Handler) {}

func (s sightings) Call(_ context.Context, to rpc.NodeID, _ rpc.Class, m rpc.Method, _ []byte) ([]byte, error) {
	if m == methodPing {
		return nil, errors.Join(rpc.ErrConnectionRefused, rpc.ErrNeverSeen)
	}
	if seen, ok := s[to]; ok {
		return json.Marshal(seen)
	}
	return nil, rpc.ErrUnreachable
}

// inquire has the first of 13 nodes lead. Twelve are intakes, and the second is absent.
// Each call of the result plays two rounds, and reports whether that node's refusal then counts as its end.
func inquire(t *testing.T, network rpc.Caller) (takenForEnded func() bool) {
	members := []rpc.NodeID{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13}
	p := NewProposer(ProposerConfig{Network: network, Clock: clock.System(), Members: func() []rpc.NodeID { return members }})
	p.leaders = map[model.Partition]*leaderState{0: {}}
	return func() bool {
		var r *round
		for range 2 {
			r = &round{members: members[:12], senders: members[2:12], absent: members[1:2]}
			p.findGone(t.Context(), r)
			p.pings.Wait()
		}
		return len(r.refusing) > 0
	}
}

func TestAnyMemberCanSayThatARefusingIntakeMayBeRunning(t *testing.T) {
	for witness := rpc.NodeID(3); witness <= 13; witness++ {
		network := sightings{witness: {MayBeRunning: true}}
		takenForEnded := inquire(t, network)
		assert.False(t, takenForEnded(), "node %d knew better", witness)
		network[witness] = sighting{}
		assert.False(t, takenForEnded(), "node %d has only restarted", witness)
		network[witness] = sighting{Ended: true}
		assert.True(t, takenForEnded(), "node %d saw it end", witness)
	}
}

// countedSightings count the calls to witnesses.
type countedSightings struct {
	sightings
	asked atomic.Int64
}

func (c *countedSightings) Call(ctx context.Context, to rpc.NodeID, class rpc.Class, m rpc.Method, body []byte) ([]byte, error) {
	if m == methodWitness {
		c.asked.Add(1)
	}
	return c.sightings.Call(ctx, to, class, m, body)
}

func TestTheOtherMembersAreLeftAloneWhileOneSaysThatAnIntakeMayBeRunning(t *testing.T) {
	network := &countedSightings{sightings: sightings{7: {MayBeRunning: true}}}
	takenForEnded := inquire(t, network)
	assert.False(t, takenForEnded())
	network.asked.Store(0)
	assert.False(t, takenForEnded())
	assert.EqualValues(t, 2, network.asked.Load(), "calls in two rounds")

	network.sightings = sightings{7: {Ended: true}, 9: {MayBeRunning: true}}
	assert.False(t, takenForEnded(), "another knew better")
	network.sightings = sightings{7: {Ended: true}}
	assert.True(t, takenForEnded(), "one saw it end, and the other does not answer")
}

// The only node with a lifeline is paused when it is first asked, and is back long before the senders' horizon ends.
func TestAWitnessThatAnswersLateIsStillHeard(t *testing.T) {
	network := sightings{}
	takenForEnded := inquire(t, network)
	takenForEnded()
	network[3] = sighting{MayBeRunning: true}
	assert.False(t, takenForEnded(), "the witness was not asked again")
}

// A stoppedProxy has closed its connections in good order, and refuses new ones.
type stoppedProxy struct{ sightings }

func (stoppedProxy) Call(context.Context, rpc.NodeID, rpc.Class, rpc.Method, []byte) ([]byte, error) {
	return nil, rpc.ErrConnectionRefused
}

// roundOfEnd returns in which of 100 rounds an intake behind such a proxy is taken for ended, or -1.
func roundOfEnd(t *testing.T, answersClients func(round int) bool) int {
	var i int
	p := NewProposer(ProposerConfig{
		Network: stoppedProxy{}, Clock: clock.System(),
		AnswersClients: func(context.Context, rpc.NodeID) bool { return answersClients(i) },
	})
	p.leaders = map[model.Partition]*leaderState{0: {}}
	for i = range 100 {
		r := &round{absent: []rpc.NodeID{2}}
		p.findGone(t.Context(), r)
		if p.pings.Wait(); len(r.gone) > 0 {
			return i
		}
	}
	return -1
}

func TestAnIntakeThatAnswersClientsHasNotEnded(t *testing.T) {
	assert.Equal(t, -1, roundOfEnd(t, func(round int) bool { return round%5 == 0 }), "it is busy")
	assert.Equal(t, 31, roundOfEnd(t, func(round int) bool { return round <= 20 }), "it ends later")
	assert.Equal(t, 1, roundOfEnd(t, func(int) bool { return false }), "it has ended")
}

func TestAnIntakeWithBothPortsBehindAStoppedProxyHasNotEnded(t *testing.T) {
	if knownbug.Open(t, "A23", "taken for ended") {
		return
	}
	assert.Equal(t, -1, roundOfEnd(t, func(int) bool { return false }), "it is taken for ended")
}
