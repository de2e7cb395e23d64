package fault

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

// member and partition are rows of the admin API.
type member struct{ ID, URL, State, Zone string }

type partition struct {
	ID       int
	Leader   string
	Replicas []string
}

type tenantSettings struct {
	PartitionIDs []int `json:"partition_ids"`
}

// nodeIDs looks up the ids that the cluster now knows some nodes by.
func (in *Injector) nodeIDs(ctx context.Context, nodes []int) ([]string, error) {
	var members []member
	if err := in.admin(ctx, http.MethodGet, "/admin/nodes", nil, &members); err != nil {
		return nil, err
	}
	ids := make([]string, len(nodes))
	for i, node := range nodes {
		for _, m := range members {
			if m.URL == in.Nodes.URL(node) && (ids[i] == "" || m.State == "up") {
				ids[i] = m.ID
			}
		}
		if ids[i] == "" {
			return nil, stuck{fmt.Sprintf("/admin/nodes does not list node %d, %s", node, in.Nodes.URL(node))}
		}
	}
	return ids, nil
}

// whole waits until every partition has all its voting replicas, on listed nodes other than the one given.
func (in *Injector) whole(ctx context.Context, without string) func() error {
	return func() error {
		return in.await(ctx, func() string {
			var members []member
			var partitions []partition
			if err := in.admin(ctx, http.MethodGet, "/admin/nodes", nil, &members); err != nil {
				return err.Error()
			}
			if err := in.admin(ctx, http.MethodGet, "/admin/partitions", nil, &partitions); err != nil {
				return err.Error()
			}
			gone := func(id string) bool {
				return id == without || !slices.ContainsFunc(members, func(m member) bool { return m.ID == id })
			}
			for _, p := range partitions {
				if len(p.Replicas) < in.Replicas || slices.ContainsFunc(p.Replicas, gone) {
					return fmt.Sprintf("partition %d still has the replicas %v", p.ID, p.Replicas)
				}
			}
			return ""
		})
	}
}

// join adds a node, unless the cluster has grown by two. Its share moves to it while other faults go on.
func (in *Injector) join(ctx context.Context, s Step) error {
	in.nodes.Lock()
	defer in.nodes.Unlock()
	if len(in.Nodes.Members()) >= in.Nodes.Founders()+2 {
		return nil
	}
	node := in.Nodes.Len()
	return in.during(ctx, s, record.Fault{Nodes: []int{node}}, func() error {
		in.Nodes.Add(in.Machines.Add().URL)
		return nil
	})
}

// drain empties a node while other faults go on, and then removes it. If no node can be spared, one joins first.
func (in *Injector) drain(ctx context.Context, s Step) error {
	if len(in.Nodes.Members()) <= max(in.Replicas, in.Nodes.Founders()-1) {
		if err := in.join(ctx, Step{Kind: Join}); err != nil {
			return err
		}
	}
	node := in.victims(s)[0]
	// If the node loses its disk meanwhile it returns under a new id, which is drained in its turn.
	for removed := false; !removed; {
		id, err := in.beginDrain(ctx, node)
		if err != nil {
			return err
		}
		if err := in.during(ctx, s, record.Fault{}, in.whole(ctx, id)); err != nil {
			return err
		}
		removed, err = in.remove(ctx, node, id)
		if err != nil {
			return err
		}
	}
	return nil
}

func (in *Injector) beginDrain(ctx context.Context, node int) (id string, err error) {
	in.nodes.Lock()
	defer in.nodes.Unlock()
	ids, err := in.nodeIDs(ctx, []int{node})
	if err != nil {
		return "", err
	}
	return ids[0], in.admin(ctx, http.MethodPost, "/admin/nodes/"+ids[0]+"/drain", nil, nil)
}

func (in *Injector) remove(ctx context.Context, node int, id string) (bool, error) {
	in.nodes.Lock()
	defer in.nodes.Unlock()
	if ids, err := in.nodeIDs(ctx, []int{node}); err != nil || ids[0] != id {
		return false, err
	}
	in.Nodes.Retire(node)
	f := record.Fault{ID: int(in.ids.Add(1)), Kind: "remove", Nodes: []int{node}, Retired: true}
	in.Recorder.Note(record.Event{Fault: &f})
	in.Machines.Node(node).Stop()
	return true, in.admin(ctx, http.MethodDelete, "/admin/nodes/"+id, nil, nil)
}

func (in *Injector) tenantPath(tenant int) string {
	return "/admin/tenants/" + in.World.Tenants[tenant].Name
}

func (in *Injector) partitionsOf(ctx context.Context, tenant int) ([]int, error) {
	var settings tenantSettings
	err := in.admin(ctx, http.MethodGet, in.tenantPath(tenant), nil, &settings)
	return settings.PartitionIDs, err
}

// reshard spreads the largest tenant over more partitions, if there are any.
func (in *Injector) reshard(ctx context.Context, s Step) error {
	var all []partition
	if err := in.admin(ctx, http.MethodGet, "/admin/partitions", nil, &all); err != nil {
		return err
	}
	own, err := in.partitionsOf(ctx, 0)
	if err != nil || len(own) >= len(all) {
		return err
	}
	wider := order{"partitions": min(len(own)+1+int(s.Pick%uint64(len(own))), len(all))}
	return in.during(ctx, s, record.Fault{Tenants: []int{0}}, func() error { return in.admin(ctx, http.MethodPut, in.tenantPath(0), wider, nil) })
}

// refuse puts a tenant far over its limit.
func (in *Injector) refuse(ctx context.Context, s Step) error {
	tenant := int(s.Pick % uint64(max(len(in.World.Tenants)-1, 1)))
	limit := func(points int) func() error {
		return func() error {
			return in.admin(ctx, http.MethodPut, in.tenantPath(tenant), order{"max_points_per_second": points}, nil)
		}
	}
	return in.during(ctx, s, record.Fault{Tenants: []int{tenant}}, limit(1), wait(ctx, s.For), limit(0))
}

// editRules sends every group again with one more rule, which never fires. No other rule may notice.
func (in *Injector) editRules(ctx context.Context, s Step) error {
	idle := fmt.Sprintf("- alert: Idle\n  expr: vector(%d) < 0\n", s.Pick%1e6)
	return in.during(ctx, s, record.Fault{}, func() error {
		ctx, cancel := context.WithTimeout(ctx, recovery)
		defer cancel()
		err := in.Nodes.PutRules(ctx, in.World, idle)
		if ctx.Err() != nil {
			return stuck{fmt.Sprint(err)}
		}
		return err
	})
}

// backup takes one while other faults go on. It may fail while a majority is out, and is then tried again.
func (in *Injector) backup(ctx context.Context) error {
	return in.await(ctx, func() string {
		node := in.Nodes.Pick()
		began := in.Recorder.Now()
		if node == record.NoNode {
			return "no node is ready for a backup"
		}
		err := in.Machines.Backup(ctx, in.Nodes.URL(node))
		in.Log.Info("backup", "at", began.Round(time.Second/10), "error", err)
		if err != nil {
			return err.Error()
		}
		in.Recorder.Note(record.Event{Backup: &record.Backup{Began: began}})
		return ""
	})
}

// stallPartition stops one of the largest tenant's partitions. In a Failover its leader dies as well, or on a cluster elsewhere is cut off.
func (in *Injector) stallPartition(ctx context.Context, s Step) error {
	var f record.Fault
	var stalled int
	for tenant := range in.World.Tenants {
		own, err := in.partitionsOf(ctx, tenant)
		if err != nil {
			return err
		}
		if tenant == 0 {
			stalled, err = in.partitionToStall(ctx, s, own)
			if err != nil {
				return err
			}
		}
		if slices.Contains(own, stalled) {
			f.Tenants = append(f.Tenants, tenant)
		}
	}
	s.For = max(s.For.Round(time.Second), time.Second)
	stall := func() error {
		return in.admin(ctx, http.MethodPost, "/admin/faults", order{"stall_partition": stalled, "seconds": s.For.Seconds()}, nil)
	}
	if s.Kind == StallPartition {
		return in.during(ctx, s, f, stall, wait(ctx, s.For))
	}
	in.nodes.Lock()
	defer in.nodes.Unlock()
	leader, err := in.leader(ctx, stalled)
	if err != nil {
		return err
	}
	f.Nodes = []int{leader}
	if in.Machines == nil {
		return in.during(ctx, s, f, stall, in.ask(ctx, order{"isolate_seconds": s.For.Seconds()}, leader), wait(ctx, s.For))
	}
	return in.during(ctx, s, f, stall, in.kill(leader), wait(ctx, s.For), in.start(leader))
}

// partitionToStall picks one of the largest tenant's. Where a series lies depends on the cluster's own random seed, so
// in some clusters the picked partition has too few of the watched series for its stall to test the rules.
func (in *Injector) partitionToStall(ctx context.Context, s Step, own []int) (int, error) {
	at := int(s.Pick % uint64(len(own)))
	if !s.Aimed {
		return own[at], nil
	}
	tenant := in.World.Tenants[0]
	rack := in.World.Racks[tenant.Racks[0]]
	var watched []map[string]string
	for host := rack.From; host < rack.To; host++ {
		for _, slot := range []int{world.UpSlot, world.LoadSlot} {
			series := map[string]string{}
			for _, l := range in.World.Labels(host, slot) {
				series[l.Name] = l.Value
			}
			watched = append(watched, series)
		}
	}
	var located []int
	if err := in.admin(ctx, http.MethodPost, "/admin/faults/locate", order{"tenant": tenant.Name, "series": watched}, &located); err != nil {
		return 0, err
	}
	holds := map[int]int{}
	for _, p := range located {
		holds[p]++
	}
	for _, p := range slices.Concat(own[at:], own[:at]) {
		if holds[p]*len(own) >= len(watched) {
			return p, nil
		}
	}
	return 0, fmt.Errorf("the series of %s lie in the partitions %v, but its own are %v", tenant.Name, located, own)
}

func (in *Injector) leader(ctx context.Context, of int) (leader int, err error) {
	err = in.await(ctx, func() string {
		var all []partition
		members := in.Nodes.Members()
		ids, err := in.nodeIDs(ctx, members)
		if err == nil {
			err = in.admin(ctx, http.MethodGet, "/admin/partitions", nil, &all)
		}
		for _, p := range all {
			if i := slices.Index(ids, p.Leader); p.ID == of && i >= 0 {
				leader = members[i]
				return ""
			}
		}
		return fmt.Sprintf("partition %d has no leader (%v)", of, err)
	})
	return leader, err
}
