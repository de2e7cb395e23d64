package heartbeat

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/watermark"
)

// This file adds up what the leaders of a tenant's partitions have counted of a silent source: see watermark.Tally.

const (
	methodCensus rpc.Method = "heartbeat.census"

	censusEvery = 10 * second
	// maxCensus bounds the silences of one census. If there are more, they take turns.
	maxCensus = 256
)

// tallies are those of one silence.
type tallies map[model.Partition]tally

type tally struct {
	watermark.Tally
	// Hosts are those of the silent series, if the silence asks for them and they could be read.
	Hosts *hosts `json:"hosts,omitempty"`
}

// maxSeriesOfAHost bounds the labels that one partition reads for one silence.
const maxSeriesOfAHost = 20_000

// isBelieved reports whether the source's senders have moved, or all but one host have, whose silence is its own page.
// The intakes have found several hosts there. So if no series has left, only a host label or `up` can show that one is left.
func (t tally) isBelieved() bool {
	isOneHost := t.Hosts != nil && !t.Hosts.areSeveral() && (t.Silent < t.Series || !t.Hosts.couldBeLookalikes())
	return t.HasMoved() || isOneHost
}

func tallyOf(ctx context.Context, replica Replica, silence watermark.Silence) (_ tally, isCounted bool) {
	counted := replica.Watermark().TallyOf(silence)
	if counted == nil {
		return tally{}, false
	}
	t := tally{Tally: *counted}
	if silence.HostsSince != 0 && t.Silent <= maxSeriesOfAHost {
		var found hosts
		kept := watermark.Selection{Tenant: silence.Tenant, Via: model.SourceID(string(silence.Source)), From: silence.HostsSince}
		if replica.EachKeptTo(ctx, kept, func(l model.Labels) bool { found.add(l); return !found.isFinal() }) == nil {
			t.Hosts = &found
		}
	}
	return t, true
}

// A census is a node's memory of its last.
type census struct {
	at int64 // monotonic
	// asked counts the silences of all so far.
	asked int
	// moved are those that the next round is to log.
	moved []watermark.Silence
}

func (p *Proposer) answerCensus(ctx context.Context, _ rpc.NodeID, silences []watermark.Silence) ([]tallies, error) {
	answers := make([]tallies, len(silences))
	for i, silence := range silences {
		answers[i] = tallies{}
		for _, id := range p.partitionsOf(silence.Tenant) {
			if replica, ok := p.cfg.Replicas.Get(id); ok && replica.Status().Leading {
				if t, isCounted := tallyOf(ctx, replica, silence); isCounted {
					answers[i][id] = t
				}
			}
		}
	}
	return answers, nil
}

func (p *Proposer) partitionsOf(tenant string) []model.Partition {
	if p.cfg.Tenant != nil {
		if t, ok := p.cfg.Tenant(tenant); ok {
			return t.Layout.Partitions()
		}
	}
	return nil
}

// findMoved gives a round the verdicts of the last census, and begins another if that is due.
func (p *Proposer) findMoved(ctx context.Context, r *round, led []Replica) {
	p.mu.Lock()
	r.moved, p.census.moved = p.census.moved, nil
	p.mu.Unlock()
	if p.mono() < p.census.at+censusEvery {
		return
	}
	p.census.at = p.mono()
	var silences []watermark.Silence
	for _, replica := range led {
		silences = replica.Watermark().Silences(silences)
	}
	if len(silences) == 0 {
		return
	}
	compare := func(a, b watermark.Silence) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), bytes.Compare(a.Source, b.Source))
	}
	slices.SortStableFunc(silences, compare)
	silences = slices.CompactFunc(silences, func(a, b watermark.Silence) bool { return compare(a, b) == 0 })
	first := p.census.asked % len(silences)
	silences = slices.Concat(silences[first:], silences[:first])[:min(len(silences), maxCensus)]
	p.census.asked += len(silences)
	p.pings.Go(func() {
		moved := p.takeCensus(ctx, silences)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.census.moved = moved
	})
}

// takeCensus returns the silences whose sources have moved, by the word of all their tenants' partitions.
func (p *Proposer) takeCensus(ctx context.Context, silences []watermark.Silence) (moved []watermark.Silence) {
	ctx, cancel := context.WithTimeout(ctx, sendTimeout)
	defer cancel()
	members := p.cfg.Members()
	answers := make([][]tallies, len(members))
	var calls sync.WaitGroup
	for i, id := range members {
		calls.Go(func() { // If a leader does not answer, its tenants get no verdict.
			answers[i], _ = rpc.CallJSON[[]tallies](ctx, p.cfg.Network, id, rpc.Control, methodCensus, silences)
		})
	}
	calls.Wait()
	for i, silence := range silences {
		all := tallies{}
		for _, answer := range answers {
			if len(answer) == len(silences) {
				maps.Copy(all, answer[i])
			}
		}
		if sum, whole := all.sum(p.partitionsOf(silence.Tenant)); whole && sum.isBelieved() {
			moved = append(moved, silence)
		}
	}
	return moved
}

func (t tallies) sum(partitions []model.Partition) (sum tally, whole bool) {
	sum.Hosts = &hosts{}
	for _, id := range partitions {
		part, ok := t[id]
		if !ok {
			return sum, false
		}
		sum.Series += part.Series
		sum.Silent += part.Silent
		if part.Hosts == nil {
			sum.Hosts = nil
		} else if sum.Hosts != nil {
			sum.Hosts.merge(*part.Hosts)
		}
	}
	return sum, len(partitions) > 0
}
