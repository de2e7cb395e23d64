package fault

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/harborlight/tidemark/lab/verify/record"
)

// The faults here take several nodes, and yet Tidemark promises to go on. They tell the checker who is owed that.

// roll restarts every node in turn, as soon as the last is ready.
func (in *Injector) roll(ctx context.Context, s Step, victims []int) error {
	for _, node := range victims {
		if err := in.during(ctx, s, record.Fault{Nodes: []int{node}, Gentle: true}, in.stop(node), in.start(node)); err != nil {
			return err
		}
	}
	return nil
}

// zoneDown kills every node in the first victim's zone. Nobody may lose a majority by it.
func (in *Injector) zoneDown(ctx context.Context, s Step, victims []int) error {
	var members []member
	if err := in.admin(ctx, http.MethodGet, "/admin/nodes", nil, &members); err != nil {
		return err
	}
	zones := map[string]string{}
	for _, m := range members {
		zones[m.URL] = m.Zone
	}
	zone := zones[in.Nodes.URL(victims[0])]
	if zone == "" {
		return errors.New("it needs --zones")
	}
	nodes := slices.DeleteFunc(victims, func(node int) bool { return zones[in.Nodes.URL(node)] != zone })
	return in.during(ctx, s, record.Fault{Nodes: nodes, Spares: true}, in.kill(nodes...), wait(ctx, s.For), in.start(nodes...))
}

// catalogDown kills three of five nodes, which are all in the catalog's group. It spares
// a majority of the largest tenant's first partition, and whoever else that suits.
func (in *Injector) catalogDown(ctx context.Context, s Step, victims []int) error {
	if len(victims) != 5 || in.Replicas != 3 {
		return errors.New("it needs 5 nodes and 3 replicas")
	}
	ids, err := in.nodeIDs(ctx, victims)
	if err != nil {
		return err
	}
	var all []partition
	if err := in.admin(ctx, http.MethodGet, "/admin/partitions", nil, &all); err != nil {
		return err
	}
	replicas := map[int][]string{}
	for _, p := range all {
		replicas[p.ID] = p.Replicas
	}
	f := record.Fault{Spares: true}
	var left []string
	for tenant := range in.World.Tenants {
		own, err := in.partitionsOf(ctx, tenant)
		if err != nil {
			return err
		}
		if tenant == 0 {
			left = replicas[own[0]][:2]
		}
		if slices.ContainsFunc(own, func(p int) bool {
			return !slices.Contains(replicas[p], left[0]) || !slices.Contains(replicas[p], left[1])
		}) {
			f.Tenants = append(f.Tenants, tenant)
		}
	}
	for i, node := range victims {
		if !slices.Contains(left, ids[i]) {
			f.Nodes = append(f.Nodes, node)
		}
	}
	return in.during(ctx, s, f, in.kill(f.Nodes...), wait(ctx, s.For), in.start(f.Nodes...))
}

// outstay leaves a node dead until its replicas have been rebuilt elsewhere, so that a second
// may then die too. Both return with their disks, the first with replicas that are no longer its own.
func (in *Injector) outstay(ctx context.Context, s Step, victims []int) error {
	if len(victims) <= in.Replicas {
		return errors.New("it needs more nodes than replicas")
	}
	first := victims[0]
	second := victims[1]
	ids, err := in.nodeIDs(ctx, victims[:1])
	if err != nil {
		return err
	}
	return in.during(ctx, s, record.Fault{Nodes: []int{first}}, in.kill(first), in.whole(ctx, ids[0]), func() error {
		return in.during(ctx, s, record.Fault{Nodes: []int{first, second}, Spares: true},
			in.kill(second), wait(ctx, s.For), in.start(first, second))
	})
}

// wrongDate has a node run with a clock that was wrong from its start. With WrongDateAndKill a second node
// is dead meanwhile, so that of three there is no majority against it.
func (in *Injector) wrongDate(ctx context.Context, s Step, victims []int) error {
	offsets := []time.Duration{-2 * time.Hour, -11 * time.Minute, 40 * time.Second, 2 * time.Hour, 31 * 24 * time.Hour}
	wrong := in.Machines.Node(victims[0])
	nodes := victims[:1]
	if s.Kind == WrongDateAndKill {
		nodes = victims[:min(2, len(victims))]
	}
	startWrong := func() error { return wrong.StartWithClock(offsets[s.Pick>>8%uint64(len(offsets))]) }
	return in.during(ctx, s, record.Fault{Nodes: nodes}, in.kill(nodes...), startWrong, wait(ctx, s.For), in.kill(victims[0]), in.start(nodes...))
}
