package fault

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/verify/client"
	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

// recovery is how long a cluster gets to put itself right before that counts as a broken promise.
const recovery = 3 * time.Minute

// Machines is control over the nodes' processes and disks.
type Machines interface {
	Node(i int) *localcluster.Node
	Add() *localcluster.Node
	// Backup takes one through the given node, in place of the last.
	Backup(ctx context.Context, url string) error
}

// Config is what an Injector works with.
type Config struct {
	World    *world.World
	Nodes    *client.Nodes
	Receiver *client.Receiver
	Recorder client.Recorder
	Log      *slog.Logger
	Replicas int
	// BlockDuration is that of the nodes, or 0 for their default.
	BlockDuration time.Duration
	// OldBinary and NewBinary are the two programs of an upgrade.
	OldBinary, NewBinary string

	// Machines is nil for a cluster elsewhere. Such a cluster has faults of
	// its own as well, so a step that can't be carried out there is left out.
	Machines Machines
	// Balancer is nil unless the senders write through a real one.
	Balancer Balancer
}

// Injector carries out a plan.
type Injector struct {
	Config
	ids   atomic.Int64
	nodes sync.Mutex // held by the one fault that is tampering with nodes
}

// NewInjector returns an injector for a cluster that is up.
func NewInjector(c Config) *Injector { return &Injector{Config: c} }

// stuck is the cluster's failure to recover, as opposed to a failure of the test.
type stuck struct{ what string }

func (s stuck) Error() string { return s.what }

// Run returns when every track has ended and its faults are over. No step begins
// after the given time. If the cluster fails to recover from one, Run notes
// that and begins no more.
func (in *Injector) Run(ctx context.Context, plan Plan, until time.Duration) error {
	var tracks errgroup.Group
	starting, stop := context.WithCancel(ctx)
	defer stop()
	for _, track := range plan {
		tracks.Go(func() error {
			for _, s := range track {
				if in.Recorder.Now()+s.After > until || !agents.Sleep(starting, s.After) {
					break
				}
				err := in.inflict(ctx, s)
				switch {
				case err == nil || ctx.Err() != nil:
				case errors.As(err, new(stuck)):
					in.Recorder.Note(record.Event{Failure: &record.Failure{What: fmt.Sprintf("after %s: %v", s, err)}})
					stop()
				case in.Machines == nil:
					in.Log.Warn("fault left out", "fault", s.Kind, "error", err)
				default:
					stop()
					return fmt.Errorf("%s: %w", s, err)
				}
			}
			return nil
		})
	}
	return tracks.Wait()
}

func (in *Injector) inflict(ctx context.Context, s Step) error {
	if slices.Contains(Around(), s.Kind) {
		return in.around(ctx, s)
	}
	switch s.Kind {
	case Join:
		return in.join(ctx, s)
	case Drain:
		return in.drain(ctx, s)
	case Reshard:
		return in.reshard(ctx, s)
	case Refuse:
		return in.refuse(ctx, s)
	case EditRules:
		return in.editRules(ctx, s)
	case Backup:
		return in.backup(ctx)
	case StallPartition, Failover:
		return in.stallPartition(ctx, s)
	case BucketDown, BucketSlow, BucketDamaged:
		return in.onBucket(ctx, s)
	case ReceiverDown:
		in.Receiver.SetDown(true)
		defer in.Receiver.SetDown(false)
		return in.during(ctx, s, record.Fault{}, wait(ctx, s.For))
	case Burst, Flood:
		return in.during(ctx, s, record.Fault{Tenants: []int{len(in.World.Tenants) - 1}}, wait(ctx, s.For))
	}
	in.nodes.Lock()
	defer in.nodes.Unlock()
	return in.onNodes(ctx, s, in.victims(s))
}

// victims is the members, in the order in which a step would harm them. Small picks choose the first in turn.
func (in *Injector) victims(s Step) []int {
	members := in.Nodes.Members()
	first := int(s.Pick % uint64(len(members)))
	members[0], members[first] = members[first], members[0]
	rest := members[1:]
	rand.New(rand.NewPCG(s.Pick, 4)).Shuffle(len(rest), func(a, b int) { rest[a], rest[b] = rest[b], rest[a] })
	return members
}

// during notes a fault around its actions, and waits for its nodes to serve again.
func (in *Injector) during(ctx context.Context, s Step, f record.Fault, actions ...func() error) error {
	f.ID = int(in.ids.Add(1))
	f.Kind = string(s.Kind)
	in.Log.Info("fault", "at", in.Recorder.Now().Round(time.Second/10), "what", s, "nodes", f.Nodes)
	in.Recorder.Note(record.Event{Fault: &f})
	defer in.Recorder.Note(record.Event{Fault: &record.Fault{ID: f.ID, Over: true}})
	for _, act := range actions {
		if err := act(); err != nil {
			return err
		}
	}
	return in.ready(ctx, f.Nodes...)()
}

func wait(ctx context.Context, d time.Duration) func() error {
	return func() error {
		agents.Sleep(ctx, d)
		return ctx.Err()
	}
}

// each does something to several nodes at once.
func each(do func(node int) error, nodes ...int) func() error {
	return func() error {
		var g errgroup.Group
		for _, node := range nodes {
			g.Go(func() error { return do(node) })
		}
		return g.Wait()
	}
}

func (in *Injector) signal(send func(*localcluster.Node), nodes []int) func() error {
	return each(func(node int) error {
		send(in.Machines.Node(node))
		return nil
	}, nodes...)
}

func (in *Injector) kill(nodes ...int) func() error {
	return in.signal((*localcluster.Node).Kill, nodes)
}
func (in *Injector) stop(nodes ...int) func() error {
	return in.signal((*localcluster.Node).Stop, nodes)
}
func (in *Injector) pause(nodes ...int) func() error {
	return in.signal((*localcluster.Node).Pause, nodes)
}
func (in *Injector) resume(nodes ...int) func() error {
	return in.signal((*localcluster.Node).Resume, nodes)
}

func (in *Injector) start(nodes ...int) func() error {
	return each(func(node int) error { return in.Machines.Node(node).Start() }, nodes...)
}

// await polls until nothing is wanting. Larger worlds get longer.
func (in *Injector) await(ctx context.Context, wanting func() string) error {
	limit := recovery + time.Duration(len(in.World.Hosts))*5*time.Millisecond
	for deadline := in.Recorder.Now() + limit; ; {
		what := wanting()
		switch {
		case what == "":
			return nil
		case in.Recorder.Now() > deadline:
			return stuck{fmt.Sprintf("%s after %s", what, limit)}
		case !agents.Sleep(ctx, 200*time.Millisecond):
			return ctx.Err()
		}
	}
}

func (in *Injector) ready(ctx context.Context, nodes ...int) func() error {
	return func() error {
		return in.await(ctx, func() string {
			if i := slices.IndexFunc(nodes, func(n int) bool { return !in.Nodes.Ready(ctx, n) }); i >= 0 {
				return fmt.Sprintf("node %d is not ready", nodes[i])
			}
			return ""
		})
	}
}

// admin calls the admin API at any node, with JSON both ways. Either may be nil.
func (in *Injector) admin(ctx context.Context, method, path string, request, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, recovery)
	defer cancel()
	var body []byte
	if request != nil {
		body, _ = json.Marshal(request) // maps of plain values
	}
	body, err := in.Nodes.Insist(ctx, method, path, "", body)
	if err != nil && ctx.Err() != nil {
		return stuck{err.Error()}
	}
	if err != nil || reply == nil {
		return err
	}
	return json.Unmarshal(body, reply)
}

// order is a request to the fault endpoint.
type order map[string]any

// ask gives nodes an order.
func (in *Injector) ask(ctx context.Context, o order, nodes ...int) func() error {
	return each(func(node int) error {
		ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
		defer cancel()
		body, _ := json.Marshal(o) // plain values
		_, err := in.Nodes.Call(ctx, node, http.MethodPost, "/admin/faults", "", body)
		return err
	}, nodes...)
}

// HasEndpoint reports whether a node was built with the fault endpoint.
func HasEndpoint(ctx context.Context, nodes *client.Nodes) bool {
	_, err := nodes.Call(ctx, 0, http.MethodPost, "/admin/faults", "", []byte("{}"))
	refusal, refused := errors.AsType[*client.StatusError](err)
	return err == nil || (refused && refusal.Status == http.StatusBadRequest)
}
