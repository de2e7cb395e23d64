package catalog

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const formatVersion = 2

// Snapshot is the whole catalog at one version. Its maps are its own; what they hold is shared and immutable.
type Snapshot struct {
	Format         int                           `json:"format"`
	Version        uint64                        `json:"version"`
	InitialCluster InitialCluster                `json:"initial_cluster"`
	Members        map[rpc.NodeID]Member         `json:"members"`
	Placements     map[multiraft.Group]Placement `json:"placements"`
	Template       tenant.Overrides              `json:"template,omitempty"`
	Tenants        map[string]TenantRecord       `json:"tenants"`
	// Deleted holds the names whose tenant has been deleted, until there is another.
	Deleted map[string]DeletedTenant `json:"deleted,omitempty"`
	// RecentDeletions are those of series that some replica may lack, the oldest first.
	RecentDeletions []RecentDeletion `json:"recent_deletions,omitempty"`
	// RuleGroups holds each tenant's groups, sorted by namespace and name.
	RuleGroups   map[string][]*RuleGroup `json:"rule_groups"`
	RulesVersion uint64                  `json:"rules_version"`
	Tokens       map[string]Token        `json:"tokens"`
	// Superseded holds each tenant's revisions of groups that have windows left, oldest first. The map itself is immutable.
	Superseded map[string][]*RuleGroup `json:"superseded,omitempty"`
	// Pagers has the configuration of each tenant that has a pager of its own.
	Pagers map[string]*Pager `json:"pagers,omitempty"`
	// Revoked holds the IDs of the tokens that have been revoked.
	Revoked []string `json:"revoked,omitempty"`
	// RevokedPeople and People, which is by PersonAsMaker, are immutable. See people.go.
	RevokedPeople RevokedPeople     `json:"revoked_people,omitempty"`
	People        map[string]Person `json:"people,omitempty"`
	// AwaitsSettings says that only a restore may write, since the tenants do not yet have the settings that name their series.
	AwaitsSettings bool `json:"awaits_settings,omitempty"`
	// Unrestored is kept from cluster version 12.
	Unrestored Unrestored `json:"unrestored,omitzero"`
	// Fence is the Version of the last change that voided those sent before it.
	Fence uint64 `json:"fence,omitempty"`
	// Bucket is the address of the cluster's bucket.
	Bucket string `json:"bucket,omitempty"`
	// BucketIdentity is as in SetBucket.
	BucketIdentity string `json:"bucket_identity,omitempty"`
	// SaveMarks are those of the latest saves in the bucket, the oldest first. A saved catalog has only its own.
	SaveMarks []uint64 `json:"save_marks,omitempty"`
	// LoneWrites has a note for each of the latest runs in which the cluster's only member took writes, the oldest first,
	// and one for how each of those ended. A disk whose own notes are not among them may have writes that the cluster has never seen.
	LoneWrites []int64 `json:"lone_writes,omitempty"`
	// UnconfirmedRetentions says that a recovery may have forgotten longer retentions, and that nobody has set the template's since.
	UnconfirmedRetentions bool `json:"unconfirmed_retentions,omitempty"`
	// GapsAwaited, from cluster version 7 on, are the partitions that have yet to hand a revived catalog the gaps which it lacks. It is immutable.
	GapsAwaited []model.Partition `json:"gaps_awaited,omitempty"`
	// Baselines has that of each tenant, and of the template, that has been recovered or restored.
	Baselines map[string]Baseline `json:"baselines,omitempty"`
	// BlockGivenUpAt is when an operator last gave up a lost block.
	BlockGivenUpAt int64 `json:"block_given_up_at,omitempty"`
	// RecoveredAt is when the catalog was last found to have gone back. See recovery.go.
	RecoveredAt int64 `json:"recovered_at,omitempty"`
	// Link leads to the cluster that this one follows, from cluster version 11. It holds a secret.
	Link *Link `json:"link,omitempty"`
	// TemplateEdits, from cluster version 12, are to the template what a tenant's Edits are to that.
	TemplateEdits tenant.Edits `json:"template_edits,omitempty"`
	// Epoch, from cluster version 12, is the latest that any tenant or Run has been given.
	Epoch uint64 `json:"epoch,omitempty"`
	// Versions says which formats the nodes may write. It has nothing to do with Version, which counts changes.
	Versions Versions `json:"cluster_version"`
}

// TenantRecord is what has been decided about a tenant.
type TenantRecord struct {
	Overrides tenant.Overrides `json:"overrides,omitempty"`
	Spans     []tenant.Span    `json:"spans"`
	// ShardSize is the number of partitions that it should have. The last span catches up with it.
	ShardSize int `json:"shard_size"`
	// These are as in tenant.Tenant.
	Generation     uint64  `json:"generation,omitempty"`
	StoredBytes    int64   `json:"stored_bytes,omitempty"`
	RaisedFromDays float64 `json:"raised_from_days,omitempty"`

	Rejections tenant.Rejections `json:"rejections,omitempty"`
	// Learned is kept from cluster version 10.
	Learned tenant.LearnedLabels `json:"learned,omitempty"`
	// TagKeys are kept from cluster version 11.
	TagKeys tenant.TagKeys `json:"tag_keys,omitzero"`
	// TokensMade counts the tokens that the team has made itself.
	TokensMade int `json:"tokens_made,omitempty"`
	KeptNames
	Renamings []tenant.Renaming `json:"renamings,omitempty"`
	// FormerRules are kept from cluster version 10 on.
	FormerRules tenant.FormerRules `json:"former_rules,omitempty"`
	// So is Expiring.
	Expiring  bool             `json:"expiring,omitempty"`
	Deletions tenant.Deletions `json:"deletions,omitzero"`
	// GivenUp covers its blocks that have been given up. It and RestoredThrough are kept from cluster version 11.
	GivenUp         tenant.Loss `json:"given_up,omitzero"`
	RestoredThrough int64       `json:"restored_through,omitempty"`
	// Samplings are kept from cluster version 11.
	Samplings tenant.Samplings `json:"samplings,omitempty"`
	// ShortRecords are kept from cluster version 12.
	ShortRecords tenant.ShortRecords `json:"short_records,omitempty"`
	// Awaiting is kept from cluster version 11.
	Awaiting tenant.Awaiting `json:"awaiting,omitzero"`
	// So is Region.
	Region tenant.Region `json:"region,omitzero"`
	// DroppedGaps are in the order in which they ended.
	DroppedGaps []DroppedGap `json:"dropped_gaps,omitempty"`
	// MergedGaps cover those for which there was no room.
	MergedGaps []DroppedGap `json:"merged_gaps,omitempty"`
}

// InitialSnapshot returns the catalog of a new cluster, at version 0.
func InitialSnapshot(c InitialCluster) Snapshot {
	s := Snapshot{
		Format:         formatVersion,
		InitialCluster: c,
		AwaitsSettings: c.ForRestore,
		Versions:       initialVersions(c.Members),
		Members:        map[rpc.NodeID]Member{},
		Placements:     map[multiraft.Group]Placement{},
		Tenants:        map[string]TenantRecord{},
		RuleGroups:     map[string][]*RuleGroup{},
		Tokens:         map[string]Token{},
	}
	for _, m := range c.Members {
		m.State = Active
		m.Confirmed = s.Versions.Target
		s.Members[m.ID] = m
	}
	for g, voters := range c.Voters {
		s.Placements[g] = Placement{Voters: voters}
	}
	return s
}

// Alone reports whether every member but self has left for good.
func (s Snapshot) Alone(self rpc.NodeID) bool {
	for id, m := range s.Members {
		if id != self && !m.State.Gone() {
			return false
		}
	}
	return true
}

// MemberAt finds the member at a peer address, among those that have not left for good.
func (s Snapshot) MemberAt(address string) (Member, bool) {
	for _, m := range s.Members {
		if m.Peer == address && !m.State.Gone() {
			return m, true
		}
	}
	return Member{}, false
}

func (s Snapshot) clone() Snapshot {
	s.Members = maps.Clone(s.Members)
	s.Placements = maps.Clone(s.Placements)
	s.Tenants = maps.Clone(s.Tenants)
	s.Deleted = maps.Clone(s.Deleted)
	s.RuleGroups = maps.Clone(s.RuleGroups)
	s.Tokens = maps.Clone(s.Tokens)
	s.Pagers = maps.Clone(s.Pagers)
	s.Baselines = maps.Clone(s.Baselines)
	return s
}

// state is a Snapshot with the indexes that are derived from it.
type state struct {
	Snapshot
	// topologyVersion is the Version at, or after, the last change that the balancer must act on.
	topologyVersion uint64
	// sentAt is the attempt.At of the change that is being applied.
	sentAt int64
	// lastDeletion is the Version that last deleted a tenant.
	lastDeletion uint64
	// retentionsVersion is the Version at, or after, the last change of any retention.
	retentionsVersion uint64
	members           []Member
	tenants           map[string]*tenant.Tenant
	groupsByOwner     map[model.Partition][]*RuleGroup
	// ruleBytes is the sum of the Bytes of each partition's groups.
	ruleBytes map[model.Partition]int
	// pagerBytes is the size of all pagers' configurations.
	pagerBytes int
	// roomHeld is how much of the room each tenant holds, and roomUsed the sum. See room.go.
	roomHeld map[string]int
	roomUsed int
}

func decodeState(data []byte) (*state, error) {
	var s Snapshot
	if err := json.Unmarshal(data, &s); err != nil {
		return nil, fmt.Errorf("reading the catalog: %w", err)
	}
	return newState(s)
}

func newState(from Snapshot) (*state, error) {
	if err := from.Check(); err != nil {
		return nil, fmt.Errorf("reading the catalog: %w", err)
	}
	s := &state{Snapshot: from.clone(), tenants: map[string]*tenant.Tenant{}, groupsByOwner: map[model.Partition][]*RuleGroup{}}
	s.ruleBytes = map[model.Partition]int{}
	s.roomHeld = map[string]int{}
	s.retentionsVersion = s.Version
	s.indexMembers()
	for _, id := range slices.Sorted(maps.Keys(s.Tenants)) {
		if err := s.setTenant(id, s.Tenants[id]); err != nil {
			return nil, fmt.Errorf("reading the catalog: tenant %s: %w", id, err)
		}
		if p := s.Pagers[id]; p != nil {
			s.pagerBytes += p.size()
		}
		for _, g := range s.RuleGroups[id] {
			s.groupsByOwner[g.Owner] = append(s.groupsByOwner[g.Owner], g)
			s.ruleBytes[g.Owner] += g.Bytes
		}
		s.measure(id)
		s.lastDeletion = max(s.lastDeletion, s.Tenants[id].Generation)
	}
	for _, d := range s.Deleted {
		s.lastDeletion = max(s.lastDeletion, d.Version)
	}
	return s, nil
}

// Check returns an error if a copy could not be made from the snapshot.
func (s Snapshot) Check() error {
	if s.Format != formatVersion {
		return &codec.VersionError{Got: s.Format, Want: formatVersion}
	}
	n := s.InitialCluster.Cluster.Partitions
	if n < 1 || len(s.Placements) != n+1 || s.Members == nil || s.Tenants == nil || s.RuleGroups == nil || s.Tokens == nil {
		return errors.New("a part is missing")
	}
	for id, t := range s.Tenants {
		if !validSpans(t.Spans) || slices.Contains(s.RuleGroups[id], nil) || slices.Contains(s.Superseded[id], nil) {
			return fmt.Errorf("tenant %s is malformed", id)
		}
	}
	for id, d := range s.Deleted {
		if !validSpans(d.Spans) || d.ShardSize < 1 {
			return fmt.Errorf("deleted tenant %s is malformed", id)
		}
	}
	return nil
}

func validSpans(spans []tenant.Span) bool {
	return len(spans) > 0 && spans[0] == tenant.FirstSpan(spans[0].ShardSize) &&
		!slices.ContainsFunc(spans, func(span tenant.Span) bool { return span.ShardSize < 1 })
}

func (s *state) indexMembers() {
	s.members = nil
	s.topologyVersion = s.Version
	for _, m := range s.Members {
		if !m.State.Gone() {
			s.members = append(s.members, m)
		}
	}
	slices.SortFunc(s.members, func(a, b Member) int { return cmp.Or(cmp.Compare(a.URL, b.URL), cmp.Compare(a.ID, b.ID)) })
}

func (s *state) settings(r TenantRecord) (tenant.Settings, error) {
	return s.defaults(r).With(s.Template.Merge(r.Overrides))
}

// SettingsOf returns a tenant's settings, or false if there is no such tenant or this build does not know them all.
func (s Snapshot) SettingsOf(id string) (tenant.Settings, bool) {
	record, exists := s.Tenants[id]
	settings, err := (&state{Snapshot: s}).settings(record)
	return settings, exists && err == nil
}

func (s *state) setTenant(id string, r TenantRecord) error {
	settings, err := s.settings(r)
	if err != nil {
		return err
	}
	settings.Partitions = r.ShardSize
	cluster := s.InitialCluster.Cluster
	s.Tenants[id] = r
	layout := tenant.NewLayout(id, cluster.Seed, cluster.Partitions, r.Spans...)
	revision := s.Version
	if old := s.tenants[id]; old != nil && old.Generation == r.Generation && reflect.DeepEqual(old.Settings, settings) {
		revision = old.Revision
	}
	s.tenants[id] = &tenant.Tenant{
		ID: id, Settings: settings, Overrides: r.Overrides, Layout: layout, Generation: r.Generation, Revision: revision,
		Samplings: r.Samplings, ShortRecords: r.ShortRecords, Awaiting: r.Awaiting, Region: r.Region,
		StoredBytes: r.StoredBytes, RaisedFromDays: r.RaisedFromDays, Rejections: r.Rejections, Renamings: r.Renamings,
		FormerRules: r.FormerRules, Expiring: r.Expiring, Learned: r.Learned, TagKeys: r.TagKeys, Deletions: r.Deletions,
		Losses: s.lossesOf(r), RecoveryEpoch: s.recoveryEpoch(), RestoredThrough: r.RestoredThrough, Local: new(tenant.Local),
	}
	return nil
}
