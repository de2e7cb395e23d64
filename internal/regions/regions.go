// Package regions has a standby's tenants follow those of another cluster, and take over from them.
//
// The cluster that is followed runs a [Source], which only answers. The standby runs a [Follower], which asks it once a
// second, through any of its nodes, for the points that its replicas have stored since. The clusters may differ in every size.
//
// Invariants:
//   - A standby's tenant has every point that the first cluster had acknowledged by its tenant.Copied.AsOf, and has not been
//     asked to delete.
//   - Everything may be copied twice, so any step may fail or be repeated.
//   - The first cluster never waits for a standby. Where nobody asks, it keeps nothing.
//   - Nothing is taken from a cluster but the one that was named, and a copy loses something only because a person has deleted it there.
//   - A node that has lost its turn changes nothing, since the logs refuse it. See catalog.Run.
//   - Points are read and stored a slice at a time, within the node's budget, and one tenant's trouble holds up no other.
//
// docs/formats/regions.md describes the messages, and journal/regions.md the reasons.
package regions

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/maintenance/losses"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/dashboard"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// The paths at which a Source answers.
const (
	HelloPath = "/admin/regions/hello"
	RoundPath = "/admin/regions/round"
	CopyPath  = "/admin/regions/copy"
	YieldPath = "/admin/regions/yield"
)

// Config connects a Source and a Follower to their node.
type Config struct {
	Catalog  *catalog.Catalog
	Network  *rpc.Network
	Replicas *partition.Set
	Store    *shard.Store
	// CatchUp returns once this node's replica has all that was committed before the call.
	CatchUp func(context.Context, model.Partition) error
	// TapBytes bounds the points that this node keeps for standbys.
	TapBytes int64
	Memory   *budget.Budget
	Losses   *losses.Service

	// Write is intake.Writer.Copy, and Delete is deletion.Service.RepeatDeletion.
	Write      func(context.Context, *tenant.Tenant, []model.Series) error
	Delete     func(_ context.Context, _ shard.Deletion, by *catalog.Run, ofCopy bool) error
	Dashboards *dashboard.Service
	Records    *Records

	Clock   clock.Clock
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// A Hello describes a cluster to one that is about to follow it.
type Hello struct {
	Cluster uint64 `json:"cluster"`
	// Tenants has the generation of each that is no standby.
	Tenants map[string]uint64 `json:"tenants"`
	// Caller is the request's token without its hash, from cluster version 12. It is empty for one that is not in the catalog.
	Caller *catalog.Token `json:"caller,omitempty"`
}

// A scope is the tenants of one share that a standby follows.
type scope struct {
	// Standby is the ID of its cluster.
	Standby uint64   `json:"standby"`
	Share   int      `json:"share"`
	All     bool     `json:"all,omitempty"`
	Tenants []string `json:"tenants,omitempty"`
	// WithoutPoints, in order, are those whose points the standby does not take from the taps just now.
	WithoutPoints []string `json:"without_points,omitempty"`
}

func (s *scope) takesPoints(id string) bool {
	_, isLeftOut := slices.BinarySearch(s.WithoutPoints, id)
	return !isLeftOut && s.has(id)
}

func (s *scope) has(id string) bool {
	if s.All {
		return catalog.ShareOf(id) == s.Share
	}
	_, isNamed := slices.BinarySearch(s.Tenants, id)
	return isNamed
}

// A cursor is a place in the tap of one replica.
type cursor struct {
	Node rpc.NodeID `json:"node,omitzero"`
	Tap  uint64     `json:"tap,omitempty"`
	Next uint64     `json:"next,omitempty"`
	// Turn picks the replica if there is no Node. It rises when one has failed.
	Turn int `json:"turn,omitempty"`
}

// A roundRequest asks for all that is new in a scope.
type roundRequest struct {
	Cluster uint64 `json:"cluster"`
	tapRequest
	// Known has what the standby has of each tenant, and Common the sum of its catalog.Common.
	Known  map[string]known `json:"known,omitempty"`
	Common uint64           `json:"common,omitempty"`
	// Revoked is the sum of the revoked tokens that it has heard of.
	Revoked uint64 `json:"revoked,omitempty"`
}

type known struct {
	Sum        uint64 `json:"sum,omitempty"`
	Generation uint64 `json:"generation,omitempty"`
	Born       int64  `json:"born,omitempty"`
	// Confirmed is as in catalog.RegionChange.
	Confirmed tenant.DeletionMark `json:"confirmed,omitzero"`
}

// A tapRequest is the part of that which goes on to the nodes that have the replicas.
type tapRequest struct {
	scope
	Cursors map[model.Partition]cursor `json:"cursors,omitempty"`
	// Fresh asks for all that was committed before the request.
	Fresh bool `json:"fresh,omitempty"`
	// Bytes, unless it is 0, is about how much of points the standby has room for: from all nodes, or once passed on, from one.
	Bytes int `json:"bytes,omitempty"`
	// States asks for those of rules and pagers, and Dashboards for the dashboards of some tenants.
	States     bool     `json:"states,omitempty"`
	Dashboards []string `json:"dashboards,omitempty"`
}

// A roundAnswer is followed by each node's message, which is a tapAnswer and a page.
type roundAnswer struct {
	Partitions int `json:"partitions"`
	// Documents are those that differ from what is known, and are newer than the points. More says that others are yet to come.
	Documents []document `json:"documents,omitempty"`
	More      bool       `json:"more,omitempty"`
	// Deleted are the known tenants that have been deleted. Absent are those that are gone otherwise, or are standbys.
	Deleted []string `json:"deleted,omitempty"`
	Absent  []string `json:"absent,omitempty"`

	Common    *catalog.Common `json:"common,omitempty"`
	CommonSum uint64          `json:"common_sum,omitempty"`
	// Revoked has all revoked tokens if their sum differs from the request's. It is newer than the documents.
	Revoked    []string `json:"revoked,omitempty"`
	RevokedSum uint64   `json:"revoked_sum,omitempty"`
}

type document struct {
	catalog.Document
	Sum uint64 `json:"sum"`
	// Partitions are those that may have its points.
	Partitions []model.Partition `json:"partitions"`
	// Mended is as in tenant.Region.
	Mended int64 `json:"mended,omitempty"`
}

type tapAnswer struct {
	Tapped []tapped `json:"tapped"`
}

// tapped is what one replica has answered. All but its points were read before those.
type tapped struct {
	Partition model.Partition `json:"partition"`
	Error     string          `json:"error,omitempty"`
	Cursor    cursor          `json:"cursor"`
	// Opened says that the points before the cursor are not to be had from the tap. More says that some did not fit.
	Opened bool `json:"opened,omitempty"`
	More   bool `json:"more,omitempty"`
	// Clock is the time of the latest tick in the log. Any later entry was proposed, and so acknowledged, after that.
	Clock       int64            `json:"clock"`
	Marks       map[string]int64 `json:"marks,omitempty"`
	RecoveredAt int64            `json:"recovered_at,omitempty"`

	// Rules is a rulestate.State's Export. Homes has the tenants whose first partition this is.
	Rules []byte          `json:"rules,omitempty"`
	Homes map[string]home `json:"homes,omitempty"`
}

// A home is what a tenant's first partition keeps for it.
type home struct {
	// Pager is a pagerstate.State's Export.
	Pager []byte `json:"pager,omitempty"`
	// DashboardSum is 0 without any. Dashboards are there if they were asked for.
	DashboardSum uint64                 `json:"dashboard_sum,omitempty"`
	Dashboards   []*dashboard.Dashboard `json:"dashboards,omitempty"`
}

// A copyRequest asks for the next page of some stored points of one partition.
type copyRequest struct {
	Cluster   uint64          `json:"cluster"`
	Partition model.Partition `json:"partition"`
	// Wanted begins a reading. Otherwise the cursor's Tap is the reading's ID, and Next counts its pages.
	Wanted []wanted `json:"wanted,omitempty"`
	Cursor cursor   `json:"cursor"`
	// Bytes goes with Wanted. Unless it is 0, it is about how large a page the standby has room for.
	Bytes int `json:"bytes,omitempty"`
	// Abandons ends the reading.
	Abandons bool `json:"abandons,omitempty"`
}

// wanted selects at least a tenant's points that were written since a time, or all that an encoded shard.Deletion names.
type wanted struct {
	Tenant     string `json:"tenant"`
	Generation uint64 `json:"generation,omitempty"`
	Since      int64  `json:"since,omitempty"`
	Deletion   []byte `json:"deletion,omitempty"`
}

// A copyAnswer is followed by a page.
type copyAnswer struct {
	Cursor cursor `json:"cursor"`
	// Done counts those of the wanted that have been sent whole.
	Done int `json:"done"`
}

// A yieldRequest comes from the cluster with the ID From.
type yieldRequest struct {
	Cluster uint64          `json:"cluster"`
	From    uint64          `json:"from"`
	Tenants []catalog.Yield `json:"tenants"`
	// All says that it followed all tenants, and so shares the administrators and the people too.
	All     bool                `json:"all,omitempty"`
	Revoked catalog.Revocations `json:"revoked,omitzero"`
}

// A yieldAnswer has the partitions of each tenant that has yielded. The others have been deleted or promoted again, or have a
// partition that still takes their writes.
type yieldAnswer struct {
	Partitions map[string][]model.Partition `json:"partitions"`
	// Recorded is as in catalog.RegionChange, for the rules that the promoted tenants may not have copied.
	Recorded map[string]map[string]time.Duration `json:"recorded,omitempty"`
	// Fenced says that those partitions take no more of their writes. That needs cluster version 12.
	Fenced bool `json:"fenced,omitempty"`

	Bequests map[string]catalog.Bequest `json:"bequests,omitempty"`
	// Makers is catalog.Catalog.Makers.
	Makers map[string]string `json:"makers,omitempty"`
	// Tokens are those that the copies may lack.
	Tokens  []catalog.Token     `json:"tokens,omitempty"`
	Revoked catalog.Revocations `json:"revoked,omitzero"`
}
