// Package fault makes a running node's clock, disk, network and bucket misbehave on request.
//
// It stands between the node and the real things, so the code under test is the
// code that ships. Only a build with the "faults" tag uses it. Every fault ends by itself.
package fault

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/bucket/buckettest"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs"
)

const (
	methodStall   rpc.Method = "fault.stall"
	orderTimeout             = 2 * time.Second
	slowSync                 = 200 * time.Millisecond
	slowRead                 = 20 * time.Millisecond
	slowBucket               = 5 * time.Second
	distantBucket            = 30 * time.Millisecond
)

// Injector holds a node's faults. It is the node's Clock.
type Injector struct {
	clock.Clock
	Disk         *vfs.Faulty
	bucket       buckettest.Faulty
	bucketFaults atomic.Int64 // counts them, so that the end of one does not end a later one

	step       expiring[time.Duration]
	isolate    expiring[bool]
	cut        expiring[cut]
	lag        expiring[lag]
	catalogCut expiring[bool]

	mu     sync.Mutex
	stalls map[multiraft.Group]*time.Timer
}

// New wraps a clock and a disk, at first without any fault.
func New(c clock.Clock, fsys vfs.FS) *Injector {
	return &Injector{Clock: c, Disk: vfs.NewFaulty(fsys), stalls: map[multiraft.Group]*time.Timer{}}
}

// WrapBucket returns the node's bucket with its faults. It is called before the node uses any.
func (in *Injector) WrapBucket(b bucket.Bucket) bucket.Bucket {
	in.bucket.Bucket = b
	return &in.bucket
}

func (in *Injector) failBucket(name string, d time.Duration) error {
	fault, ok := map[string]buckettest.Fault{
		"down": {Down: true}, "slow": {Delay: slowBucket}, "distant": {Delay: distantBucket}, "damaged": {DamageReads: true, DamageWrites: true},
	}[name]
	if !ok {
		return errors.New("a bucket can be down, slow, distant or damaged")
	}
	number := in.bucketFaults.Add(1)
	in.bucket.Set(fault)
	time.AfterFunc(d, func() {
		if in.bucketFaults.Load() == number {
			in.bucket.Set(buckettest.Fault{})
		}
	})
	return nil
}

// CatalogCut is catalog.Config.Cut. The node reaches all others as usual, but its copy of the catalog grows old.
func (in *Injector) CatalogCut() bool { return in.catalogCut.get() }

// Now is the wall time, stepped if a fault says so.
func (in *Injector) Now() time.Time { return in.Clock.Now().Add(in.step.get()) }

// expiring is a value that returns to zero after a time.
type expiring[T any] struct{ current atomic.Pointer[T] }

func (l *expiring[T]) set(v T, d time.Duration) {
	l.current.Store(&v)
	time.AfterFunc(d, func() { l.current.CompareAndSwap(&v, nil) })
}

func (l *expiring[T]) get() (v T) {
	if p := l.current.Load(); p != nil {
		return *p
	}
	return v
}

// request is the body of POST /admin/faults. All that it names lasts for Seconds, except isolation.
type request struct {
	Seconds          float64          `json:"seconds"`
	StallPartition   *multiraft.Group `json:"stall_partition"`
	IsolateSeconds   *float64         `json:"isolate_seconds"`
	CutPeers         []rpc.NodeID     `json:"cut_peers"`
	CutCatalog       bool             `json:"cut_catalog"`
	Direction        string           `json:"direction"`
	PeerDelayMillis  float64          `json:"peer_delay_ms"`
	PeerLossPercent  float64          `json:"peer_loss_percent"`
	Disk             string           `json:"disk"`
	Bucket           string           `json:"bucket"`
	ClockStepSeconds float64          `json:"clock_step_seconds"`
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// Cluster is what the stall of a partition acts on.
type Cluster struct {
	// Route returns the partition that takes a series' new points, and false if there is no such tenant.
	Route   func(tenant string, series model.Labels) (model.Partition, bool)
	Network *rpc.Network
	Holders func(multiraft.Group) []rpc.NodeID
	Suspend func(multiraft.Group, bool)
}

// Routes returns those under /admin/faults, and starts to take stalls from other nodes.
func (in *Injector) Routes(c Cluster) []rest.Route {
	rpc.HandleJSON(c.Network, methodStall, func(_ context.Context, _ rpc.NodeID, order stallOrder) (bool, error) {
		in.stall(c, order)
		return true, nil
	})
	serve := func(w http.ResponseWriter, r *http.Request, _ string) {
		var req request
		err := rest.ReadJSON(w, r, &req)
		if err == nil {
			err = in.inject(r.Context(), c, req)
		}
		if err != nil {
			rest.Fail(w, http.StatusBadRequest, "%v", err)
			return
		}
		rest.Success(w, nil)
	}
	return []rest.Route{
		{Pattern: "POST /admin/faults", Scope: rest.Admin, Serve: serve},
		{Pattern: "POST /admin/faults/locate", Scope: rest.Admin, Serve: c.locate},
	}
}

// locate answers with the partition of each series, so that a test can aim a stall. That depends on the cluster's random seed.
func (c Cluster) locate(w http.ResponseWriter, r *http.Request, _ string) {
	var req struct {
		Tenant string              `json:"tenant"`
		Series []map[string]string `json:"series"`
	}
	if err := rest.ReadJSON(w, r, &req); err != nil {
		rest.Fail(w, http.StatusBadRequest, "%v", err)
		return
	}
	partitions := make([]model.Partition, len(req.Series))
	for i, series := range req.Series {
		var known bool
		partitions[i], known = c.Route(req.Tenant, model.FromPrometheus(labels.FromMap(series)))
		if !known {
			rest.Fail(w, http.StatusServiceUnavailable, "this node does not know the tenant %q; create it, or try again", req.Tenant)
			return
		}
	}
	rest.JSON(w, http.StatusOK, partitions)
}

func (in *Injector) inject(ctx context.Context, c Cluster, r request) error {
	switch d := seconds(r.Seconds); {
	case r.StallPartition != nil:
		return stallEverywhere(ctx, c, r)
	case r.IsolateSeconds != nil:
		in.isolate.set(true, seconds(*r.IsolateSeconds))
	case r.CutPeers != nil:
		in.cut.set(cut{peers: r.CutPeers, in: r.Direction != "out", out: r.Direction != "in"}, d)
	case r.CutCatalog:
		in.catalogCut.set(true, d)
	case r.PeerDelayMillis > 0 || r.PeerLossPercent > 0:
		in.lag.set(lag{delay: seconds(r.PeerDelayMillis / 1000), loss: r.PeerLossPercent / 100}, d)
	case r.ClockStepSeconds != 0:
		in.step.set(seconds(r.ClockStepSeconds), d)
	case r.Disk == "slow":
		in.Disk.Slow(slowSync, d)
	case r.Bucket != "":
		return in.failBucket(r.Bucket, d)
	case r.Disk == "slow-reads":
		in.Disk.SlowReads(slowRead, d)
	case r.Disk == "stalled":
		in.Disk.Stall(d)
	case r.Disk == "full":
		in.Disk.Fill(d)
	case r.Disk == "failing":
		in.Disk.FailSync(d)
	default:
		return errors.New("name a fault: stall_partition, isolate_seconds, cut_peers, cut_catalog, peer_delay_ms, peer_loss_percent, " +
			"clock_step_seconds, bucket (down, slow, distant, damaged), or disk (slow, slow-reads, stalled, full, failing)")
	}
	return nil
}

// A stallOrder tells one replica to stall. It may wait behind a network split, so it also says when the stall is over at the latest.
type stallOrder struct {
	Group   multiraft.Group `json:"stall_partition"`
	Seconds float64         `json:"seconds"`
	// End is by the machines' own clocks, which faults do not step.
	End time.Time `json:"end"`
}

// newStallOrder allows for orderTimeout, so that a replica which answers in time stalls for all the seconds.
func newStallOrder(r request) stallOrder {
	return stallOrder{Group: *r.StallPartition, Seconds: r.Seconds, End: time.Now().Add(orderTimeout + seconds(r.Seconds))}
}

func stallEverywhere(ctx context.Context, c Cluster, r request) error {
	holders := c.Holders(*r.StallPartition)
	if len(holders) == 0 {
		return fmt.Errorf("there is no partition %d", *r.StallPartition)
	}
	order := newStallOrder(r)
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	var all sync.WaitGroup
	for _, id := range holders {
		// A replica that cannot be reached is as good as stalled.
		all.Go(func() { _, _ = rpc.CallJSON[bool](ctx, c.Network, id, rpc.Control, methodStall, order) })
	}
	all.Wait()
	return nil
}

func (in *Injector) stall(c Cluster, order stallOrder) {
	g := order.Group
	d := min(seconds(order.Seconds), time.Until(order.End))
	if d < 0 {
		return
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if earlier := in.stalls[g]; earlier != nil {
		earlier.Stop()
	}
	c.Suspend(g, true)
	in.stalls[g] = time.AfterFunc(d, func() { c.Suspend(g, false) })
}
