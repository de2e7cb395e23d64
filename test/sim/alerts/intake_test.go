package alerts

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/intake/forward"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition"
	batchpkg "github.com/harborlight/tidemark/internal/partition/batch"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
	"github.com/harborlight/tidemark/test/sim"
)

// slowAnswer is how long an answer must take for its loss to be within the promise.
const slowAnswer = 2*sec + 2*ms

var (
	errFenced  = errors.New("the tenant is being resharded")
	errTimeout = errors.New("no majority")
	errLimit   = errors.New("over the limit")
	errFull    = errors.New("no room for new series")
)

// accept takes a request as intake.Intake does.
func (l *life) accept(r *request) {
	w, deadline := l.w, l.w.Now+forward.Timeout
	if r.abandoned {
		l.acceptPart(r)
		return
	}
	batch := r.series()
	var (
		watch heartbeat.Request
		t     *tenant.Tenant
		try   func()
	)
	finish := func(err error) {
		switch {
		case r.over:
			w.Reached["sender_gave_up"]++
			watch.Abandoned("unavailable", "the sender went away")
		case errors.Is(err, errFull):
			var patterns watermark.Patterns
			for _, s := range batch {
				patterns = patterns.With(s.Labels)
			}
			watch.LeavesOut(patterns)
			watch.Refused("max_series", err.Error())
			r.fail(err.Error())
		case err != nil:
			w.Reached["write_refused"]++
			watch.Refused("unavailable", err.Error())
			r.fail(fmt.Sprintf("node %d: %v", l.id, err))
		case w.Now < w.answersLostUntil && w.OneIn(2):
			w.Reached["answer_lost"]++
			l.after(slowAnswer+w.UpTo(3*sec), func() {
				watch.Accepted()
				r.stored = true
				r.fail("the answer is lost")
			})
		default:
			watch.Accepted()
			r.succeed()
			return
		}
		w.trouble(0)
	}
	try = func() {
		if now, _ := l.Tenant(r.id); t == nil || now.Layout.ShardSize() > t.Layout.ShardSize() {
			old := watch
			t, watch = now, l.sender.Begin(now, "the balancer")
			watch.Headers(r.tag(), r.length())
			r.introduce(watch)
			watch.Received(r.prefix(), false)
			watch.Covers(batch, r.points[0].T, r.points[len(r.points)-1].T)
			old.Superseded()
		}
		atOnce, cancel := context.WithCancel(context.Background())
		cancel()
		switch err := watch.Await(atOnce); {
		case w.Now < r.limitedUntil:
			finish(errLimit)
		case r.refused && w.Now < r.fullUntil:
			finish(errFull)
		case w.Now >= deadline || r.over:
			finish(errTimeout)
		case errors.Is(err, context.Canceled):
			l.after(w.UpTo(400*ms), try)
		case err != nil:
			finish(err)
		default:
			l.forward(t, uint32(l.id), watch.Source(), r.tag().For(identified(t, batch)), route(t, batch), deadline, func(err error) {
				switch {
				case errors.Is(err, errFenced):
					l.followFence(r.team, t)
					l.after(w.UpTo(sec), try)
				case err == nil && w.slowWrite > 0:
					l.after(w.slowWrite, func() { l.tellFormerPartitions(t, watch.Source(), route(t, batch), deadline, finish) })
				case err == nil:
					l.tellFormerPartitions(t, watch.Source(), route(t, batch), deadline, finish)
				default:
					finish(err)
				}
			})
		}
	}
	try()
}

// length is that of the batch's body. Few lengths are in use, so that unrelated requests often have the same.
func (b *batch) length() int64 { return 1 + int64(xxh3.HashString(fmt.Sprint(b.host, b.first))%200) }

// prefix stands for the start of the batch's body. All of one host's begin alike, as they do in remote write 2.0.
func (b *batch) prefix() []byte { return []byte(b.host) }

// tag is that of the agent's address, if the load balancer gives it.
func (a *agent) tag() model.SenderTag {
	if !a.w.forwardedFor {
		return 0
	}
	return model.TagAddress(a.host)
}

func identified(t *tenant.Tenant, batch []model.Series) []model.Series {
	for i := range batch {
		batch[i].ID = model.NewHasher(0, t.ID).ID(batch[i].Labels)
	}
	return batch
}

// acceptPart takes a request whose sender hangs up in the middle of the body.
func (l *life) acceptPart(r *request) {
	w := l.w
	t, _ := l.Tenant(r.id)
	watch := l.sender.Begin(t, "the balancer")
	watch.Headers(r.tag(), r.length())
	r.introduce(watch)
	l.after(w.UpTo(sec), func() {
		if !w.bodiesLost {
			watch.Received(r.prefix(), false)
		}
		if !w.bodiesLost && !w.bodiesOpaque {
			first := r.series()[:1]
			first[0].Points = r.points[:1]
			watch.Covers(first, r.points[0].T-t.Settings.Lateness().Milliseconds(), r.points[0].T)
		}
		w.Reached["upload_abandoned"]++
		watch.Abandoned("unavailable", "the sender went away")
		r.fail("abandoned")
		w.trouble(0)
	})
}

// Write stores the output of rules.
func (l *life) Write(ctx context.Context, t *tenant.Tenant, batch []model.Series, _ func(model.Labels) int) ([]model.Labels, error) {
	return await(ctx, l, fmt.Sprint("write ", t.ID, batch[0].Points[0].T), func(answer func([]model.Labels, error)) {
		l.forward(t, 0, 0, 0, route(t, batch), l.w.Now+forward.Timeout, func(err error) {
			if errors.Is(err, errFenced) {
				l.followFence(l.w.team(t.ID), t)
			}
			answer(nil, err)
		})
	})
}

type seriesByPartition [partitions][]model.Series

func route(t *tenant.Tenant, batch []model.Series) (s seriesByPartition) {
	for _, whole := range batch {
		id := model.NewHasher(0, t.ID).ID(whole.Labels)
		for rest := whole.Points; len(rest) > 0; {
			p, n := t.Layout.Route(id, rest[0].T), 1
			for n < len(rest) && t.Layout.Route(id, rest[n].T) == p {
				n++
			}
			s[p], rest = append(s[p], model.Series{ID: id, Labels: whole.Labels, Points: rest[:n]}), rest[n:]
		}
	}
	return s
}

// forward acts as the forwarder and the append handlers: it sends each batch to whoever may lead, again and again.
func (l *life) forward(t *tenant.Tenant, via, source uint32, sender model.SenderTag, s seriesByPartition, deadline time.Duration, done func(error)) {
	w := l.w
	var encoded [partitions][]byte
	for p, batch := range s {
		if len(batch) > 0 {
			encoded[p] = batchpkg.Append(batchpkg.Stamp{Source: source}.Append(nil), t.ID, t.Layout.ShardSize(), sender, batch)
		}
	}
	over := false
	conclude := func(err error) {
		if !over && (err != nil || !slices.ContainsFunc(encoded[:], func(p []byte) bool { return p != nil })) {
			over = true
			done(err)
		}
	}
	var send func()
	send = func() {
		if w.Now >= deadline {
			conclude(errTimeout)
		}
		conclude(nil)
		if over {
			return
		}
		l.after(min(750*ms, deadline-w.Now), send)
		for p, data := range encoded {
			r := w.logs[p].someLeader()
			if data == nil || r == nil {
				continue
			}
			l.send(r.life, func() {
				r.machine.ProposeWrite(via, [][]byte{data}, func(short []partition.BatchResult, err error) {
					r.send(l, func() {
						if slices.ContainsFunc(short, partition.BatchResult.Failed) {
							w.Reached["write_met_fence"]++
							conclude(errFenced)
						} else if err == nil {
							encoded[p] = nil
							conclude(nil)
						}
					})
				})
			})
		}
	}
	send()
}

// someLeader returns a replica that thinks it leads, if any does.
func (g *log) someLeader() *replica {
	var leaders []*replica
	for _, n := range g.voters {
		if n.life != nil && n.life.replicas[g.id].leading() {
			leaders = append(leaders, n.life.replicas[g.id])
		}
	}
	if len(leaders) == 0 {
		return nil
	}
	return sim.Pick(g.w, leaders...)
}

// introduce tells the heartbeat sender what the request's headers say of its agent.
func (r *request) introduce(watch heartbeat.Request) {
	watch.From(r.addressing)
	if r.breaker != nil {
		watch.NewestFirst()
	}
}
