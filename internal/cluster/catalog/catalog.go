// Package catalog keeps what a cluster must agree on: its members, the placement of its replicas, its tenants,
// their rule groups and their tokens.
//
// The catalog is the state machine of one Raft group on up to five nodes (see [Replica]), and each log entry is a
// [Change]. Asking that group on every request would make all requests depend on it. So every node also follows the
// changes into a copy of its own (see [Catalog]), and saves that on disk. Reads never wait, and the loss of the
// group's majority stops only changes.
//
// Invariants:
//   - Two copies at the same Version are equal.
//   - A copy may be behind. After Sync or Apply, it has every change that was complete when the call began.
//   - Changes are idempotent, so one whose outcome is unknown is simply sent again. The next change that the node
//     sends voids its earlier attempts, so that none can arrive late and undo it.
//   - Whatever a copy returns is immutable.
//   - Tenants cannot make the catalog too large for one call, or for a node's memory (room.go).
//   - Every copy on a disk, and every one that is sent, has the text of all rules. A node's memory has only those that it needs (shelf.go).
package catalog

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
)

// Group is the catalog's own Raft group. That of partition p is multiraft.Group(p).
const Group multiraft.Group = 1 << 31

// Cluster holds the settings that are fixed when the cluster is bootstrapped.
type Cluster struct {
	ID uint64 `json:"id"`
	// Seed goes into the hash of every series.
	Seed       uint64 `json:"seed"`
	Partitions int    `json:"partitions"`
	// Replicas is how many each partition has, once there are enough nodes.
	Replicas int `json:"replicas"`
}

// InitialCluster is the catalog before its first change.
type InitialCluster struct {
	Cluster Cluster  `json:"cluster"`
	Members []Member `json:"members"`
	// Voters gives the first replicas of each group, the preferred leader first.
	Voters map[multiraft.Group][]rpc.NodeID `json:"voters"`
	// ForRestore is the first value of Snapshot.AwaitsSettings.
	ForRestore bool `json:"for_restore,omitempty"`
	// TenantPartitions, unless it is 0, replaces the default of the setting partitions. Only tests found such a cluster.
	TenantPartitions int `json:"tenant_partitions,omitempty"`
}

// Role is a kind of work that a node does.
type Role string

// The roles. A node has all three unless it is told otherwise.
const (
	Intake  Role = "intake"  // takes writes, and sends heartbeats to every partition
	Storage Role = "storage" // holds replicas, and evaluates the rules of those it leads
	Query   Role = "query"   // takes queries
)

// State is a member's stage between joining and leaving.
type State string

// The states. Only an Active member is given replicas.
const (
	Active   State = "active"
	Dead     State = "dead"     // silent for long; Active again if it returns
	Draining State = "draining" // being emptied
	Leaving  State = "leaving"  // being emptied, and then Removed
	Removed  State = "removed"
	Replaced State = "replaced" // a node with another disk has taken its address
)

// Gone reports whether a member has left for good.
func (s State) Gone() bool { return s == Removed || s == Replaced }

// Member is one node.
type Member struct {
	ID    rpc.NodeID `json:"id"`
	Peer  string     `json:"peer"`
	URL   string     `json:"url"`
	Zone  string     `json:"zone,omitempty"`
	Roles []Role     `json:"roles"`
	State State      `json:"state"`
	// Memory is its --memory, in bytes.
	Memory int64 `json:"memory,omitempty"`
	// Joined is when it became a member, in Unix milliseconds by the clock of the node that let it in.
	Joined int64 `json:"joined,omitempty"`
	// Supports gives the cluster versions of the release that it last ran.
	Supports release.Range `json:"supports"`
	// Confirmed is the cluster version that its disk has recorded, so that no older release starts there. See Versions.
	Confirmed release.Version `json:"confirmed"`
}

// Has reports whether the member has a role.
func (m Member) Has(r Role) bool { return slices.Contains(m.Roles, r) }

// Placement says where a group's replicas should be. The group's leader moves them there.
type Placement struct {
	// Voters is the goal, with the preferred leader first.
	Voters []rpc.NodeID `json:"voters"`
	// Leaving are former voters, which may still hold a replica for as long as the group is Moving.
	Leaving []rpc.NodeID `json:"leaving,omitempty"`
	Moving  bool         `json:"moving,omitempty"`
	// Version is the catalog's version at the last change of Voters.
	Version uint64 `json:"version"`
}

// Holders returns Voters followed by Leaving.
func (p Placement) Holders() []rpc.NodeID {
	if len(p.Leaving) == 0 {
		return p.Voters
	}
	return slices.Concat(p.Voters, p.Leaving)
}

// RuleGroup is one group of rules, as its tenant sent it.
type RuleGroup struct {
	Tenant    string `json:"tenant"`
	Namespace string `json:"namespace"`
	Name      string `json:"name"`
	YAML      Text   `json:"yaml"`
	Rules     int    `json:"rules"`
	// Bytes is the memory that the group takes once it is parsed, as the node that took it estimated.
	Bytes int `json:"bytes"`
	// Flow sums up what the group reads and writes, as package rules encodes it. Without it, the YAML has to be parsed for that.
	Flow Text `json:"flow,omitzero"`
	// Exempt asks that the tenant's limits on rules not be checked, as for a restore. It is set only in a Change.
	Exempt bool `json:"exempt,omitempty"`
	// Resumes, from cluster version 11, says that the group was restored, so that its rules go on from stored records.
	Resumes bool `json:"resumes,omitempty"`
	// Owner is the partition whose leader evaluates the group and whose log keeps its state.
	Owner model.Partition `json:"owner"`
	// Created and Revision are the catalog's versions at the group's first and last change.
	Created   uint64 `json:"created"`
	Revision  uint64 `json:"revision"`
	CreatedAt int64  `json:"created_at"`
	UpdatedAt int64  `json:"updated_at"`
	// EndedBy and EndedAt are the version and the time of the change that superseded this revision, or 0. See revisions.go.
	EndedBy uint64 `json:"ended_by,omitempty"`
	EndedAt int64  `json:"ended_at,omitempty"`
	// SkippedUntil is the time up to which someone has given up the windows that the group's rules owe, or 0.
	SkippedUntil int64 `json:"skipped_until,omitempty"`
	// RestoredUntil, from cluster version 11, is the time before which a restore has brought the group's records. Its recording
	// rules pass over those windows, since they may have had a text that the cluster has lost.
	RestoredUntil int64 `json:"restored_until,omitempty"`
	// Anchor, from cluster version 11, is rules.Group's. A change without one keeps the group's.
	Anchor int64 `json:"anchor,omitempty"`
}

// Token is what the cluster keeps of a credential.
type Token struct {
	ID string `json:"id"`
	// Hash is the SHA-256 of the whole credential.
	Hash []byte `json:"hash,omitempty"`
	Name string `json:"name"`
	// Tenant is empty for an administrator's.
	Tenant    string   `json:"tenant"`
	Scopes    []string `json:"scopes"`
	CreatedAt int64    `json:"created_at"`
	// ExpiresAt is 0 for a token that never expires.
	ExpiresAt int64 `json:"expires_at,omitempty"`
	// Selector, unless it is empty, matches the only series that the token may read.
	Selector string `json:"selector,omitempty"`
	// MadeBy is the ID of the token that made or adopted it, or PersonAsMaker. It is empty for --admin-token. Suspended says
	// that this maker has been revoked or suspended. See makers.go.
	MadeBy    string `json:"made_by,omitempty"`
	Suspended bool   `json:"suspended,omitempty"`
	// Voucher is kept from cluster version 12.
	Voucher Voucher `json:"voucher,omitzero"`
	// Unconfirmed says that it may have been revoked without the catalog's knowledge. See adoption.go.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

// ExpiredAt reports whether the token is no longer valid at a time.
func (t Token) ExpiredAt(at time.Time) bool { return t.ExpiresAt != 0 && at.UnixMilli() >= t.ExpiresAt }

// Invalid is the error for a change that the catalog refuses. Sending the same change again will not help.
type Invalid struct{ Reason string }

func (e *Invalid) Error() string { return e.Reason }

func invalid(format string, args ...any) error { return &Invalid{fmt.Sprintf(format, args...)} }
