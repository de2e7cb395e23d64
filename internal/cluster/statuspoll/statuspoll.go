// Package statuspoll asks the nodes how they and their replicas are doing.
//
// The catalog says where replicas should be; a status poll says where they are and
// who leads them. It needs no majority of anything, so it also works in an outage.
package statuspoll

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	method rpc.Method = "status"
	// timeout is how long a node has to answer.
	timeout = time.Second
)

// Request says what to report beyond the node and its replicas.
type Request struct {
	// Tenant, if set, asks for that tenant's usage, and only about its partitions.
	Tenant string `json:"tenant,omitempty"`
	// AllTenants asks for every tenant's usage, or only for those from First to Last if these are set.
	AllTenants bool   `json:"all_tenants,omitempty"`
	First      string `json:"first,omitempty"`
	Last       string `json:"last,omitempty"`
	// Shares asks for nothing. It passes on what an earlier poll has found.
	Shares Shares `json:"shares,omitzero"`
	// Widths asks leaders for the Forecast of resharding some tenants to so many partitions.
	Widths map[string]int `json:"widths,omitempty"`
	// Arrivals asks the nodes to keep room for the series of a resharding that is about to begin.
	Arrivals []Arrival `json:"arrivals,omitempty"`
}

// Wants reports whether the request asks for a tenant's usage.
func (q Request) Wants(id string) bool {
	return id == q.Tenant || (q.AllTenants && id >= q.First && (q.Last == "" || id <= q.Last))
}

// Report is one node's answer.
type Report struct {
	Ready   bool   `json:"ready"`
	Release string `json:"release"`
	// PlacementVersion is the version of the catalog whose placements the node is acting on.
	PlacementVersion uint64    `json:"placement_version"`
	DiskFreeBytes    int64     `json:"disk_free_bytes"`
	Replicas         []Replica `json:"replicas"`
	Detours          []Detour  `json:"detours,omitempty"`
	// Awaits are the silent nodes without whose word it cannot tell whether its disk is old.
	Awaits []rpc.NodeID `json:"awaits,omitempty"`
	// ShortOfMemory says that its memory is budget.Tight, or fuller.
	ShortOfMemory bool `json:"short_of_memory,omitempty"`
	// MemoryBytes is its --memory, and Fullness is as in package budget. The last release reports neither.
	MemoryBytes int64   `json:"memory_bytes,omitempty"`
	Fullness    float64 `json:"fullness,omitempty"`
	// Waits is reported by the catalog's leader alone.
	Waits []Wait `json:"waits,omitempty"`
	// Overloaded says that it has had more work than it can do, for some seconds.
	Overloaded bool `json:"overloaded,omitempty"`
	// SlowAt is the fraction of its processors' time that it gets, if that makes it slow beside its peers.
	SlowAt float64 `json:"slow_at,omitempty"`
	// LacksExternalURL says that the node is open to other machines, and has not been told how senders reach it.
	LacksExternalURL bool `json:"lacks_external_url,omitempty"`
	// LacksAlertmanager says that it is open to them, and has nobody to tell while most nodes are down.
	LacksAlertmanager bool `json:"lacks_alertmanager,omitempty"`
}

// A Detour is something that a node cannot reach directly, and reaches through another node.
type Detour struct {
	// Kind is "node" or "Alertmanager". To and Through are URLs.
	Kind    string `json:"kind"`
	To      string `json:"to"`
	Through string `json:"through"`
	Error   string `json:"error,omitempty"`
}

// Replica is one replica's view of its group.
type Replica struct {
	Group       multiraft.Group `json:"group"`
	Leading     bool            `json:"leading,omitempty"`
	Term        uint64          `json:"term"`
	Applied     uint64          `json:"applied"`
	ConfigIndex uint64          `json:"config_index"`
	Voters      []rpc.NodeID    `json:"voters"`
	Learners    []rpc.NodeID    `json:"learners,omitempty"`
	Bytes       int64           `json:"bytes,omitempty"`
	// Unannounced are those of Voters that are too new to stand in for the leader. See multiraft.Status.
	Unannounced []rpc.NodeID `json:"unannounced,omitempty"`
	// Halted says that it cannot apply the entry after Applied, and does not serve.
	Halted bool `json:"halted,omitempty"`
	// Watermark is that of a tenant with the default settings and no holds of its own.
	Watermark int64 `json:"watermark,omitempty"`
	// RecoveredAt is the time of the partition's latest recovery.
	RecoveredAt int64 `json:"recovered_at,omitempty"`
	// Usage is reported by the leader alone.
	Usage map[string]Usage `json:"usage,omitempty"`
	// DeletedAt has the version of the catalog that last deleted an earlier tenant of each of those names, if one did.
	DeletedAt map[string]uint64 `json:"deleted_at,omitempty"`
	// SeriesBySpan is for those that were lately resharded. It counts the active series that each span of their layout puts here.
	SeriesBySpan map[string][]int `json:"series_by_span,omitempty"`
	// Forecasts answers the request's Widths.
	Forecasts map[string]Forecast `json:"forecasts,omitempty"`
}

// Usage is what a tenant has in one or more partitions, not counting replicas.
type Usage struct {
	Series int    `json:"series"`
	Points uint64 `json:"points"`
	Bytes  int64  `json:"bytes"`
}

// Serve answers status polls with the reports that report makes.
func Serve(network *rpc.Network, report func(Request) Report) {
	rpc.HandleJSON(network, method, func(_ context.Context, _ rpc.NodeID, q Request) (Report, error) { return report(q), nil })
}

// Result holds the reports of the nodes that answered.
type Result map[rpc.NodeID]Report

// Poll asks all members at once. Those that do not answer in time are left out of the result.
func Poll(ctx context.Context, network *rpc.Network, members []catalog.Member, q Request) Result {
	ctx, cancel := context.WithTimeout(ctx, timeout+time.Duration(len(members))*time.Millisecond)
	defer cancel()
	s := Result{}
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, m := range members {
		all.Go(func() {
			if report, err := rpc.CallJSON[Report](ctx, network, m.ID, rpc.Control, method, q); err == nil {
				mu.Lock()
				defer mu.Unlock()
				s[m.ID] = report
			}
		})
	}
	all.Wait()
	return s
}

// Group is the most recent report on one Raft group: its leader's, or else that of its most advanced replica.
type Group struct {
	Replica
	// Leader is 0 if no node that answered leads the group.
	Leader rpc.NodeID
}

// Groups holds each group of which any replica answered.
type Groups map[multiraft.Group]Group

// Groups merges the replicas' views.
func (s Result) Groups() Groups {
	groups := Groups{}
	for id, report := range s {
		for _, r := range report.Replicas {
			best, seen := groups[r.Group]
			if seen && !r.outranks(best.Replica) {
				continue
			}
			best = Group{Replica: r}
			if r.Leading {
				best.Leader = id
			}
			groups[r.Group] = best
		}
	}
	return groups
}

func (r Replica) outranks(other Replica) bool {
	if r.Term == other.Term && r.Leading != other.Leading {
		return r.Leading
	}
	return cmp.Or(cmp.Compare(r.Term, other.Term), cmp.Compare(r.Applied, other.Applied)) > 0
}

// Usage adds up a tenant's usage, and reports whether each of its partitions had a leader to tell it.
//
// A series that resharding has moved is active in two partitions for a while, but each span of the layout puts it in one.
// So the series are added up by each span. The old sum is the larger until they have all been written again, and then the new.
func (groups Groups) Usage(t *tenant.Tenant) (sum Usage, complete bool) {
	complete = true
	series := make([]int, len(t.Layout.Spans))
	for _, p := range t.Layout.Partitions() {
		g := groups[multiraft.Group(p)]
		if g.DeletedAt[t.ID] > t.Generation {
			complete = false // The figures are a later tenant's.
			continue
		}
		u := g.Usage[t.ID]
		sum.Points, sum.Bytes = sum.Points+u.Points, sum.Bytes+u.Bytes
		for i := range series {
			if bySpan := g.SeriesBySpan[t.ID]; i < len(bySpan) {
				series[i] += bySpan[i]
			} else {
				series[i] += u.Series
			}
			sum.Series = max(sum.Series, series[i])
		}
		complete = complete && g.Leader != 0
	}
	return sum, complete
}
