// Package adminapi serves the operator's view of nodes, partitions and tenants.
//
// What it shows comes from this node's copy of the catalog and from a status poll, so
// it still answers when the catalog has no majority. Only changes need one.
package adminapi

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/maintenance/losses"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition/usage"
	"github.com/harborlight/tidemark/internal/rpc"
)

// refreshWithin is how long a read waits for the catalog's latest changes before it does without.
const refreshWithin = 500 * time.Millisecond

type server struct {
	catalog *catalog.Catalog
	network *rpc.Network
	meter   *usage.Meter
	// checkBucket fails unless the newest cluster version can seal into the bucket.
	checkBucket func(context.Context) error
	date        NodeTime
	losses      *losses.Service
}

// NodeTime is heartbeat.NodeTime.
type NodeTime interface {
	Now() time.Time
	Ago(time.Duration) int64
}

// Routes returns the endpoints under /admin/nodes, /admin/upgrade, /admin/partitions, /admin/tenants and /admin/usage.
func Routes(c *catalog.Catalog, network *rpc.Network, meter *usage.Meter, checkBucket func(context.Context) error,
	nodeTime NodeTime, recoveries *losses.Service,
) []rest.Route {
	s := server{c, network, meter, checkBucket, nodeTime, recoveries}
	return []rest.Route{
		{Pattern: "GET /admin/nodes", Scope: rest.Admin, Serve: s.nodes},
		{Pattern: "POST /admin/nodes/{id}/drain", Scope: rest.Admin, Serve: s.setState(catalog.Draining)},
		{Pattern: "POST /admin/nodes/{id}/resume", Scope: rest.Admin, Serve: s.setState(catalog.Active)},
		{Pattern: "DELETE /admin/nodes/{id}", Scope: rest.Admin, Serve: s.setState(catalog.Leaving)},
		{Pattern: "GET /admin/upgrade", Scope: rest.Admin, Serve: s.upgrade},
		{Pattern: "POST /admin/upgrade/finalize", Scope: rest.Admin, Serve: s.finalize},
		{Pattern: "GET /admin/partitions", Scope: rest.Admin, Serve: s.partitions},
		{Pattern: "GET /admin/recovery", Scope: rest.Admin, Serve: s.recovery},
		{Pattern: "GET /admin/recovery/open", Scope: rest.Admin, Serve: s.openRecoveries},
		{Pattern: "POST /admin/recovery/restored", Scope: rest.Admin, Serve: s.noteRestored},
		{Pattern: "GET /admin/tenants", Scope: rest.Admin, Serve: s.tenants},
		{Pattern: "GET /admin/tenants/{id}", Scope: rest.Admin, Serve: s.tenant},
		{Pattern: "PUT /admin/tenants/{id}", Scope: rest.Admin, Serve: s.configure},
		{Pattern: "POST /admin/tenants/{id}/notes", Scope: rest.Admin, Serve: s.adoptNotes},
		{Pattern: "DELETE /admin/tenants/{id}", Scope: rest.Admin, Serve: s.deleteTenant},
		{Pattern: "GET /admin/usage", Scope: rest.Usage, Serve: s.usage},
		{Pattern: "GET " + CostsPath, Scope: rest.Usage, Serve: s.costs},
		{Pattern: "GET /api/v1/status/tenant", Scope: rest.Read, Serve: s.ownTenant},
		{Pattern: "GET " + NotesPath, Scope: rest.Read, Serve: s.ownNotes},
		{Pattern: "GET " + ImportPath, Scope: rest.Write, Serve: s.importTarget},
		{Pattern: "POST " + ImportPath, Scope: rest.Write, Serve: s.importTagKeys},
		{Pattern: "GET /api/v1/settings", Scope: rest.Manage, Serve: s.ownSettings},
		{Pattern: "PUT /api/v1/settings", Scope: rest.Manage, Serve: s.configureOwn},
		{Pattern: "GET /api/v1/status/usage", Scope: rest.Read, Serve: s.ownUsage},
		{Pattern: "POST /api/v1/new_series/reject", Scope: rest.Rules, Serve: s.rejectSeries(false)},
		{Pattern: "POST /api/v1/new_series/allow", Scope: rest.Rules, Serve: s.rejectSeries(true)},
	}
}

// Node is an entry of GET /admin/nodes.
type Node struct {
	ID  rpc.NodeID `json:"id"`
	URL string     `json:"url"`
	// State is up, unready, syncing, down, dead, draining, drained or leaving.
	State   string         `json:"state"`
	Peer    string         `json:"peer"`
	Zone    string         `json:"zone"`
	Roles   []catalog.Role `json:"roles"`
	Release string         `json:"release"`
	// Replicas counts the partitions that it votes in, Leaders those that it leads,
	// and Arriving and Leaving those on their way.
	Replicas      int   `json:"replicas"`
	Leaders       int   `json:"leaders"`
	Arriving      int   `json:"arriving"`
	Leaving       int   `json:"leaving"`
	DiskBytes     int64 `json:"disk_bytes"`
	DiskFreeBytes int64 `json:"disk_free_bytes"`
	// Halted counts its replicas, the catalog's included, that cannot apply a committed entry.
	Halted int `json:"halted,omitempty"`
	// Detours lists the nodes and Alertmanagers that it reaches only through another node.
	Detours []statuspoll.Detour `json:"detours,omitempty"`
	// Awaits lists the silent nodes without whose word it cannot tell whether its disk is old. Its replicas wait meanwhile.
	Awaits []rpc.NodeID `json:"awaits,omitempty"`
	// LacksExternalURL says that it is open to other machines, and has not been told how senders reach it.
	LacksExternalURL bool `json:"lacks_external_url,omitempty"`
	// LacksAlertmanager says that it is open to them, and has nobody to tell while most nodes are down.
	LacksAlertmanager bool `json:"lacks_alertmanager,omitempty"`
	// Overloaded and SlowAt are as in statuspoll.Report.
	Overloaded bool    `json:"overloaded,omitempty"`
	SlowAt     float64 `json:"slow_at,omitempty"`
	// Reshardings lists those that wait for memory. Only the catalog's leader has them.
	Reshardings []statuspoll.Wait `json:"waiting_reshardings,omitempty"`

	// holds says that it has a replica or is to get one, and needed that some group is short of a voter until it has.
	holds, needed bool
}

// Partition is an entry of GET /admin/partitions.
type Partition struct {
	ID       int          `json:"id"`
	Leader   rpc.NodeID   `json:"leader"`
	Replicas []rpc.NodeID `json:"replicas"`
	// Watermark is in Unix seconds, and 0 if no replica answered.
	Watermark float64 `json:"watermark"`
	// MovingTo is the goal of a move, and MovingFrom are the former voters that are no part of it. Whoever holds
	// the partition is in one of them, even if no replica answered and Replicas is therefore empty.
	MovingTo   []rpc.NodeID `json:"moving_to,omitempty"`
	MovingFrom []rpc.NodeID `json:"moving_from,omitempty"`
	Bytes      int64        `json:"bytes"`
	// RecoveredAt is the time of its latest recovery, in Unix seconds.
	RecoveredAt float64 `json:"recovered_at,omitempty"`
}

func (s server) refresh(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, refreshWithin)
	defer cancel()
	return s.catalog.Sync(ctx)
}

func (s server) pollStatus(ctx context.Context, q statuspoll.Request) statuspoll.Result {
	return statuspoll.Poll(ctx, s.network, s.catalog.Members(), q)
}

// voters returns the members that hold a voting replica, going by the catalog if no replica answered.
// It leaves out a new one that could not yet stand in for the leader.
func (s server) voters(want catalog.Placement, is statuspoll.Group) []rpc.NodeID {
	voters := is.Voters
	if len(voters) == 0 {
		if want.Moving {
			return []rpc.NodeID{} // The catalog has only the goal, and cannot say who has reached it.
		}
		voters = want.Voters
	}
	return slices.DeleteFunc(slices.Clone(voters), func(id rpc.NodeID) bool {
		m, _ := s.catalog.Member(id)
		return m.State.Gone() || slices.Contains(is.Unannounced, id)
	})
}

func (s server) nodes(w http.ResponseWriter, r *http.Request, _ string) {
	_ = s.refresh(r.Context())
	members := s.catalog.Members()
	reports := s.pollStatus(r.Context(), statuspoll.Request{})
	groups := reports.Groups()
	nodes, byID := make([]Node, len(members)), map[rpc.NodeID]*Node{}
	for i, m := range members {
		report := reports[m.ID]
		nodes[i] = Node{
			ID: m.ID, URL: m.URL, Peer: m.Peer, Zone: m.Zone, Roles: m.Roles, Release: report.Release,
			DiskFreeBytes: report.DiskFreeBytes, Detours: report.Detours, Awaits: report.Awaits,
			LacksExternalURL: report.LacksExternalURL, LacksAlertmanager: report.LacksAlertmanager, Overloaded: report.Overloaded, SlowAt: report.SlowAt,
			Reshardings: report.Waits,
		}
		for _, replica := range report.Replicas {
			nodes[i].DiskBytes += replica.Bytes
			if replica.Halted {
				nodes[i].Halted++
			}
		}
		nodes[i].needed = slices.ContainsFunc(report.Replicas, func(r statuspoll.Replica) bool { return stillGrowing(r, groups[r.Group]) })
		byID[m.ID] = &nodes[i]
	}
	// Moves are planned a few at a time, so a group may still lack replicas while none is on its way.
	// The catalog may rightly have fewer than the partitions.
	replicas := s.catalog.Cluster().Replicas
	for g, want := range s.catalog.Placements() {
		voters := s.voters(want, groups[g])
		if len(want.Voters) < replicas && (g != catalog.Group || len(want.Voters) < sparesOne) {
			for i, m := range members {
				nodes[i].needed = nodes[i].needed || (m.Has(catalog.Storage) && !slices.Contains(want.Voters, m.ID))
			}
		}
		for _, id := range want.Holders() {
			if n := byID[id]; n != nil {
				n.count(g, want, voters, groups[g].Leader)
			}
		}
	}
	for i, m := range members {
		report, answered := reports[m.ID]
		nodes[i].State = nodes[i].state(m.State, answered, report.Ready)
	}
	rest.JSON(w, http.StatusOK, nodes)
}

// sparesOne is the fewest voters that can lose one.
const sparesOne = 3

// stillGrowing reports whether a replica would not yet go on without its group's earlier voters, although the leader
// lists the new ones. It may not have heard of them, or the change may be a joint one that has not ended.
func stillGrowing(r statuspoll.Replica, is statuspoll.Group) bool {
	joint := slices.ContainsFunc(r.Learners, func(id rpc.NodeID) bool { return slices.Contains(r.Voters, id) })
	return joint || (0 < len(r.Voters) && len(r.Voters) < min(len(is.Voters), sparesOne))
}

func (n *Node) count(g multiraft.Group, want catalog.Placement, voters []rpc.NodeID, leader rpc.NodeID) {
	votes := slices.Contains(voters, n.ID)
	wanted := slices.Contains(want.Voters, n.ID)
	n.holds = true
	n.needed = n.needed || (wanted && !votes && len(voters) < len(want.Voters))
	add := func(counter *int, yes bool) {
		if yes && g != catalog.Group {
			*counter++
		}
	}
	add(&n.Replicas, votes)
	add(&n.Leaders, leader == n.ID)
	add(&n.Arriving, wanted && !votes)
	add(&n.Leaving, !wanted)
}

func (n *Node) state(s catalog.State, answered, ready bool) string {
	switch {
	case s == catalog.Draining && !n.holds:
		return "drained"
	case s != catalog.Active:
		return string(s)
	case !answered:
		return "down"
	case !ready:
		return "unready"
	case n.needed:
		return "syncing"
	}
	return "up"
}

func (s server) partitions(w http.ResponseWriter, r *http.Request, _ string) {
	groups := s.pollStatus(r.Context(), statuspoll.Request{}).Groups()
	placements := s.catalog.Placements()
	partitions := make([]Partition, s.catalog.Cluster().Partitions)
	for i := range partitions {
		want := placements[multiraft.Group(i)]
		is := groups[multiraft.Group(i)]
		partitions[i] = Partition{
			ID: i, Leader: is.Leader, Replicas: s.voters(want, is), Watermark: float64(is.Watermark) / 1000,
			Bytes: is.Bytes, RecoveredAt: float64(is.RecoveredAt) / 1000,
		}
		if want.Moving {
			partitions[i].MovingTo, partitions[i].MovingFrom = want.Voters, want.Leaving
		}
	}
	rest.JSON(w, http.StatusOK, partitions)
}

func (s server) setState(to catalog.State) func(http.ResponseWriter, *http.Request, string) {
	return func(w http.ResponseWriter, r *http.Request, _ string) {
		_ = s.refresh(r.Context())
		id, _ := rpc.ParseID(r.PathValue("id"))
		m, ok := s.catalog.Member(id)
		if !ok || m.State.Gone() {
			rest.Fail(w, http.StatusNotFound, "there is no node %q; GET /admin/nodes lists them", r.PathValue("id"))
			return
		}
		others := 0
		for _, other := range s.catalog.Members() {
			if other.ID != id && other.State == catalog.Active && other.Has(catalog.Storage) {
				others++
			}
		}
		change := catalog.SetState{ID: id, To: to}
		if to != catalog.Active && m.Has(catalog.Storage) {
			change.Keep = s.catalog.Cluster().Replicas
		}
		if others < change.Keep {
			rest.Fail(w, http.StatusConflict, "each partition needs %d nodes, and only %d would be left; add a node first",
				change.Keep, others)
			return
		}
		// Another node may be changing another member's state just now, so the catalog's log checks Keep too.
		err := s.catalog.Apply(r.Context(), catalog.Change{SetState: &change})
		if _, refused := errors.AsType[*catalog.Invalid](err); refused {
			rest.Fail(w, http.StatusConflict, "%v", err)
		} else if err != nil {
			rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
		} else {
			m.State = to
			rest.JSON(w, http.StatusOK, m)
		}
	}
}

// change makes a change, or else answers with the error.
func (s server) change(w http.ResponseWriter, r *http.Request, c catalog.Change) bool {
	return changed(w, s.catalog.Apply(r.Context(), c))
}

// changed answers with the error of a change, if there is one.
func changed(w http.ResponseWriter, err error) bool {
	if _, refused := errors.AsType[*catalog.Invalid](err); refused {
		rest.Fail(w, http.StatusBadRequest, "%v", err)
	} else if err != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
	}
	return err == nil
}
