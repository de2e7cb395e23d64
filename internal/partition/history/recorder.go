package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/history/historypb"
	"github.com/harborlight/tidemark/internal/partition/remote"
	"github.com/harborlight/tidemark/internal/rpc"
)

// The types of event.
const (
	// Waiting and Resumed bound a time in which the tenant's watermark was held.
	Waiting, Resumed = "waiting", "resumed"
	// Sent says that an Alertmanager, or the tenant's pager, has taken alerts.
	Sent = "sent"
	// Silence says that one was made, changed or expired.
	Silence = "silence"
	// Muted says that the pager would have notified of alerts, but for a silence, an inhibition or a time interval.
	Muted = "muted"
	// Notification says that a receiver has taken one.
	Notification = "notification"
	// Failure says that an Alertmanager or a receiver has not taken alerts.
	Failure = "failure"
	// Gap says that some events could not be kept.
	Gap = "gap"
)

const (
	method rpc.Method = "history"

	sendInterval    = 3 * time.Second
	readTimeout     = 10 * time.Second
	concurrentSends = 64
	// An event has a detail of up to maxDetailBytes, and as many alerts as fit into maxAlertBytes.
	maxDetailBytes, maxAlertBytes = 1 << 10, 8 << 10
	// maxPendingBytes bounds the events that wait to be sent to one partition. One tenant may have a quarter.
	maxPendingBytes = 256 << 10
	// A failure or a muting that goes on is noted once in repeatAfter, if it is among the last maxRepeating.
	repeatAfter, maxRepeating = 30 * time.Minute, 1 << 16
)

// Replica is a partition on this node.
type Replica interface {
	History() *Store
	// ProposeHistory proposes an entry, and waits until it is applied.
	ProposeHistory(ctx context.Context, entry []byte) error
}

// Config connects a Recorder to its node.
type Config struct {
	Client remote.Client
	Local  remote.Local[Replica]
	Clock  clock.Clock
}

// A Recorder notes one node's events, and reads the cluster's. It is safe for concurrent use. A nil one notes nothing.
type Recorder struct {
	cfg    Config
	lastAt *lru.Cache[uint64, time.Duration]

	mu      sync.Mutex
	pending map[model.Partition]*queue
}

// A queue has the events that a partition has yet to take.
type queue struct {
	events []pendingEvent
	bytes  int
	// ofTenant divides bytes. unnoted counts each tenant's events for which there was no room.
	ofTenant, unnoted map[string]int
}

type pendingEvent struct {
	*historypb.Event
	tenant     string
	generation uint64
}

// NewRecorder returns a Recorder, which answers other nodes at once. It sends events only while Run is running.
func NewRecorder(cfg Config) *Recorder {
	r := &Recorder{cfg: cfg, pending: map[model.Partition]*queue{}}
	r.lastAt, _ = lru.New[uint64, time.Duration](maxRepeating) // The size is valid.
	remote.Handle(cfg.Client, method, r.serve)
	return r
}

// Note records that something has just happened, to some alerts or to all of a tenant's.
func (r *Recorder) Note(id, kind, detail string, alerts ...model.Labels) {
	if r != nil {
		r.noteAt(r.cfg.Clock.Now().UnixMilli(), id, kind, detail, alerts)
	}
}

// UnstoredAlerts is the detail of the Gap that stands for all the windows of one GapPeriod.
const UnstoredAlerts = "some series of ALERTS were not stored, because of max_series"

// GapPeriod numbers the half hours. A tenant that stays at its limit gets a Gap in each, so they do not crowd out its other events.
func GapPeriod(at int64) int64 { return at / repeatAfter.Milliseconds() }

// NoteUnstoredAlerts records that a window has left out some series of ALERTS, by which changes of state are known.
func (r *Recorder) NoteUnstoredAlerts(id string, window int64) {
	if r == nil {
		return
	}
	if noted, _ := r.lastAt.ContainsOrAdd(xxh3.HashString(fmt.Sprintln(id, GapPeriod(window))), 0); !noted {
		r.noteAt(window, id, Gap, UnstoredAlerts, nil)
	}
}

func (r *Recorder) noteAt(at int64, id, kind, detail string, alerts []model.Labels) {
	t, ok := r.cfg.Client.Catalog.Tenant(id)
	e := &historypb.Event{Type: kind, Detail: []byte(detail[:min(len(detail), maxDetailBytes)])}
	room := maxAlertBytes
	for _, ls := range alerts {
		if len(ls) > room {
			e.MoreAlerts++
			continue
		}
		e.Alerts, room = append(e.Alerts, slices.Clone(ls)), room-len(ls)
	}
	if !ok || r.isRepeat(id, e) {
		return
	}
	e.At, e.Id = at, rand.Uint64()
	size := sizeOf(e)
	r.mu.Lock()
	defer r.mu.Unlock()
	q := r.pending[t.Layout.First()]
	if q == nil {
		q = &queue{ofTenant: map[string]int{}, unnoted: map[string]int{}}
		r.pending[t.Layout.First()] = q
	}
	if q.bytes+size > maxPendingBytes || q.ofTenant[id]+size > maxPendingBytes/4 {
		q.unnoted[id]++
		return
	}
	q.events, q.bytes = append(q.events, pendingEvent{e, id, t.Generation}), q.bytes+size
	q.ofTenant[id] += size
}

func (r *Recorder) isRepeat(id string, e *historypb.Event) bool {
	if e.Type != Failure && e.Type != Muted {
		return false
	}
	key, now := xxh3.Hash(codec.AppendProto([]byte(id), e)), r.cfg.Clock.Mono()
	if last, ok := r.lastAt.Get(key); ok && now-last < repeatAfter {
		return true
	}
	r.lastAt.Add(key, now)
	return false
}

// Run sends the events to their partitions until ctx ends.
func (r *Recorder) Run(ctx context.Context) error {
	for clock.Sleep(ctx, sendInterval) {
		r.Flush(ctx)
	}
	return nil
}

// Flush sends all that has been noted so far, to those partitions that answer in time.
func (r *Recorder) Flush(ctx context.Context) {
	batches := map[model.Partition]*historypb.Batch{}
	r.mu.Lock()
	for p, q := range r.pending {
		batches[p] = q.batch()
	}
	r.mu.Unlock()
	var sends errgroup.Group
	sends.SetLimit(concurrentSends)
	for p, batch := range batches {
		sends.Go(func() error {
			_, err := r.cfg.Client.AskPartition(ctx, p, rpc.Bulk, method, &historypb.Request{Partition: uint32(p), Batch: batch})
			if err == nil {
				for id, count := range r.acknowledge(p, batch) {
					r.Note(id, Gap, fmt.Sprintf("%d events came too fast to be kept", count))
				}
			}
			return err
		})
	}
	_ = sends.Wait() // What has failed is still pending.
}

func (q *queue) batch() *historypb.Batch {
	batch := &historypb.Batch{}
	latest := map[string]*historypb.Events{}
	for _, e := range q.events {
		if latest[e.tenant] == nil || latest[e.tenant].Generation != e.generation {
			latest[e.tenant] = &historypb.Events{Tenant: e.tenant, Generation: e.generation}
			batch.Tenants = append(batch.Tenants, latest[e.tenant])
		}
		latest[e.tenant].Events = append(latest[e.tenant].Events, e.Event)
	}
	return batch
}

// acknowledge takes a batch's events out of their queue, and returns how many of each tenant's had found no room there.
func (r *Recorder) acknowledge(p model.Partition, batch *historypb.Batch) (unnoted map[string]int) {
	sent := map[*historypb.Event]bool{}
	for _, events := range batch.Tenants {
		for _, e := range events.Events {
			sent[e] = true
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	q := r.pending[p]
	if q == nil {
		return nil
	}
	q.events = slices.DeleteFunc(q.events, func(e pendingEvent) bool {
		if sent[e.Event] {
			q.bytes -= sizeOf(e.Event)
			q.ofTenant[e.tenant] -= sizeOf(e.Event)
		}
		return sent[e.Event]
	})
	if len(q.events) == 0 {
		delete(r.pending, p)
	}
	unnoted, q.unnoted = q.unnoted, map[string]int{}
	return unnoted
}

// Read returns all the events that are kept of a tenant.
func (r *Recorder) Read(ctx context.Context, id string) (*historypb.Events, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	events := &historypb.Events{}
	t, err := r.cfg.Client.Find(ctx, id)
	if t == nil {
		return events, err
	}
	request := &historypb.Request{Partition: uint32(t.Layout.First()), Tenant: id}
	return events, r.cfg.Client.Call(ctx, t, rpc.Bulk, method, request, events)
}

func (r *Recorder) serve(ctx context.Context, request *historypb.Request) ([]byte, error) {
	p := model.Partition(request.Partition)
	if request.Batch == nil {
		replica, err := r.cfg.Local.Current(ctx, p)
		if err != nil {
			return nil, err
		}
		return proto.Marshal(replica.History().Of(request.Tenant))
	}
	replica, err := r.cfg.Local.Replica(p)
	if err != nil {
		return nil, err
	}
	return nil, replica.ProposeHistory(ctx, codec.AppendProto(nil, request.Batch))
}

// LongestMatcher is how many characters of a matcher's value the event of a silence has.
const LongestMatcher = 100
