package catalog

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

// An attempt is one entry of the catalog's log: a Change, and what is needed to discard it if it arrives late.
//
// Suppose that a node sends "set x to 1", times out, succeeds with a retry, and then sends "set x to 2". The first
// attempt may still be on its way, and would undo the last. So a node that has had a timeout sets Fence in its next
// attempt, which voids all attempts sent before it.
type attempt struct {
	Change
	// After is the version of the sender's copy. The attempt is void if that is before the catalog's Fence.
	After uint64 `json:"after,omitempty"`
	// Fence voids every attempt that was sent before this one is applied. It has nothing to do with resharding's Fence.
	Fence bool `json:"fence,omitempty"`
	// Room is how many bytes all tenants may have in the catalog, or 0 for any number. See room.go.
	Room int `json:"room,omitempty"`
	// By is the caller of the request that makes the change. The change is refused if its token or its tenant is gone.
	By *tenant.Caller `json:"by,omitempty"`
	// Keep has the rule groups that the change replaces or deletes kept as superseded. See revisions.go.
	Keep bool `json:"keep,omitempty"`
	// KeepAll says that no superseded revision is given up for lack of room. An edit that has none is refused instead.
	KeepAll bool `json:"keep_all,omitempty"`
	// NoteRaises has a change of settings record the retentions that it raises. See retention.go.
	NoteRaises bool `json:"note_raises,omitempty"`
	// At is when it was sent, from cluster version 12.
	At int64 `json:"at,omitempty"`
	// MostTenants, from cluster version 12, refuses a Configure that would make more. See new_tenants.go.
	MostTenants int `json:"most_tenants,omitempty"`
}

var errVoid = errors.New("the change was sent before the catalog's fence")

// decodeEntry is strict. A replica that ignored a field which it does not know would differ from one that knows it.
func decodeEntry(entry []byte) (attempt, error) {
	var a attempt
	if !json.Valid(entry) {
		return a, fmt.Errorf("%w: a change of the catalog is not JSON", codec.ErrMalformed)
	}
	decoder := json.NewDecoder(bytes.NewReader(entry))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&a); err != nil {
		return a, fmt.Errorf("a change of the catalog was %w: %w", codec.ErrVersion, err)
	}
	return a, nil
}

// CheckEntry returns an error if this build cannot decode an entry of the catalog's log.
func CheckEntry(entry []byte) error {
	_, err := decodeEntry(entry)
	return err
}

func (s *state) applyAttempt(a attempt) error {
	if a.After < s.Fence {
		return errVoid
	}
	if err := s.admit(a.By); err != nil {
		return invalid("%v", err)
	}
	if err := s.refuseEditOfStandby(a.Change); err != nil {
		return err
	}
	if !s.meetsCondition(a.Change) {
		return invalid("%v", ErrConflict)
	}
	if a.Inherited && !s.mayInherit(a.Change) {
		return invalid("%v", ErrConflict)
	}
	if s.wouldExceed(a.MostTenants, a.Configure) {
		return invalid("%v", ErrTooManyTenants)
	}
	s.sentAt = a.At
	edited := s.beforeEdit(a.Change)
	id, growth := s.effect(a.Change)
	if a.KeepAll && a.Room != 0 && (growth > 0 || a.PutGroup != nil) {
		a.Room += s.parsedByOthers(id)
	}
	if err := s.checkRoom(id, growth, a.Room); err != nil {
		return err
	}
	if a.KeepAll && a.PutGroup != nil && !s.hasRoomToKeep(a.PutGroup, growth, a.Room) {
		return invalid("%v", ErrRevisionsKept)
	}
	groups := s.RuleGroups[id]
	var retentions map[string]float64
	if a.NoteRaises && a.Configure != nil {
		retentions = s.retentionDays(a.Configure)
	}
	if err := s.apply(a.Change); err != nil {
		return err
	}
	s.noteEdits(edited)
	s.noteRaises(retentions)
	if a.NoteRejection != nil || (a.Configure != nil && BindsLikeRetention(a.Configure.Overrides)) {
		s.retentionsVersion = s.Version
	}
	if a.Keep {
		s.supersede(a.Change, id, groups)
	}
	s.measure(id)
	if !a.KeepAll {
		s.shedSuperseded(id, a.Room)
	}
	if a.Fence {
		s.Fence = s.Version
	}
	return nil
}

// Change is one change of the catalog. Exactly one field is set, besides IfMatch and Inherited.
type Change struct {
	// IfMatch, from cluster version 10, has one rule group or a pager saved or deleted only if it has one of the ETags
	// in this text. An empty text asks that there be none, and "*" that there be any.
	IfMatch *string `json:"if_match,omitempty"`
	// Inherited, from cluster version 12, says that the change was made in a cluster that has yielded. See bequest.go.
	Inherited bool `json:"inherited,omitempty"`
	// OfDefault goes with that, and says that the setting's value was the template's there.
	OfDefault bool `json:"of_default,omitempty"`

	// Join adds a member, or updates the addresses, zone, roles and versions of a known one.
	// A new member at the peer address of an old one inherits its replicas.
	Join            *Member          `json:"join,omitempty"`
	SetState        *SetState        `json:"set_state,omitempty"`
	Moves           []Move           `json:"moves,omitempty"`
	Configure       *Configure       `json:"configure,omitempty"`
	RejectSeries    *RejectSeries    `json:"reject_series,omitempty"`
	NoteRejection   *NoteRejection   `json:"note_rejection,omitempty"`
	Reshard         *Reshard         `json:"reshard,omitempty"`
	PutGroup        *RuleGroup       `json:"put_group,omitempty"`
	DeleteGroups    *DeleteGroups    `json:"delete_groups,omitempty"`
	Grant           *Token           `json:"grant,omitempty"`
	SetStored       *SetStored       `json:"set_stored,omitempty"`
	FinishRevisions *FinishRevisions `json:"finish_revisions,omitempty"`
	SkipWindows     *SkipWindows     `json:"skip_windows,omitempty"`
	// DeleteTenant is the ID of a tenant. Its deletion is pending until a FinishDeletion.
	DeleteTenant   string          `json:"delete_tenant,omitempty"`
	FinishDeletion *FinishDeletion `json:"finish_deletion,omitempty"`
	PutPager       *Pager          `json:"put_pager,omitempty"`
	// NoteDeletion adds a recent deletion, and ForgetDeletions has the IDs of those that every replica has.
	NoteDeletion    *RecentDeletion `json:"note_deletion,omitempty"`
	ForgetDeletions []uint64        `json:"forget_deletions,omitempty"`
	// KeepDeletion is a NoteDeletion that pushes no other out, and may be refused instead.
	KeepDeletion  *RecentDeletion `json:"keep_deletion,omitempty"`
	BeginDeletion *BeginDeletion  `json:"begin_deletion,omitempty"`
	// DeletePager is the ID of a tenant.
	DeletePager string `json:"delete_pager,omitempty"`
	// GrantOwn is a Grant that a team makes itself.
	GrantOwn *Token `json:"grant_own,omitempty"`
	// AdoptSenders, EndAwaiting and ConfirmTokens, which has IDs, are made from cluster version 11.
	AdoptSenders  *AdoptSenders `json:"adopt_senders,omitempty"`
	EndAwaiting   *EndAwaiting  `json:"end_awaiting,omitempty"`
	ConfirmTokens []string      `json:"confirm_tokens,omitempty"`
	// ConfirmedBy goes with ConfirmTokens from cluster version 12.
	ConfirmedBy Voucher `json:"confirmed_by,omitzero"`
	// So are AdoptTokens and RevokePerson.
	AdoptTokens  *AdoptTokens  `json:"adopt_tokens,omitempty"`
	RevokePerson *RevokePerson `json:"revoke_person,omitempty"`
	// RevokePeople and NotePerson are made from cluster version 12.
	RevokePeople RevokedPeople `json:"revoke_people,omitempty"`
	NotePerson   *NotePerson   `json:"note_person,omitempty"`
	// Revoke is the ID of a token.
	Revoke string `json:"revoke,omitempty"`
	// Lost are nodes without which the cluster has been recovered by force.
	Lost []rpc.NodeID `json:"lost,omitempty"`
	// Reinstate is a Replaced member that takes its place back, as after a start without its volume. Some placement must still list it.
	Reinstate rpc.NodeID `json:"reinstate,omitempty"`
	MarkSave  *MarkSave  `json:"mark_save,omitempty"`
	// NoteLoneWrites adds to Snapshot.LoneWrites.
	NoteLoneWrites int64      `json:"note_lone_writes,omitempty"`
	SetBucket      *SetBucket `json:"set_bucket,omitempty"`
	// SetBaseline and NoteBlockGivenUp, which is a time, are made from cluster version 10.
	SetBaseline      *SetBaseline `json:"set_baseline,omitempty"`
	NoteBlockGivenUp int64        `json:"note_block_given_up,omitempty"`
	// LearnLabels is made from cluster version 10.
	LearnLabels *LearnLabels `json:"learn_labels,omitempty"`
	// NoteTagKeys is made from cluster version 11.
	NoteTagKeys *NoteTagKeys `json:"note_tag_keys,omitempty"`
	// So are AllowFor, AdoptNotes and NoteExpiry.
	AllowFor   *AllowFor   `json:"allow_for,omitempty"`
	AdoptNotes *AdoptNotes `json:"adopt_notes,omitempty"`
	NoteExpiry *NoteExpiry `json:"note_expiry,omitempty"`
	// OpenRecovery and NoteRestored are made from cluster version 11.
	OpenRecovery *OpenRecovery `json:"open_recovery,omitempty"`
	NoteRestored *NoteRestored `json:"note_restored,omitempty"`
	// So are InsertLostEdit and NoteSamplings.
	InsertLostEdit *RuleGroup     `json:"insert_lost_edit,omitempty"`
	NoteSamplings  *NoteSamplings `json:"note_samplings,omitempty"`
	// So is Regions.
	Regions *RegionChange `json:"regions,omitempty"`
	// NoteShortRecords is made from cluster version 12.
	NoteShortRecords *NoteShortRecords `json:"note_short_records,omitempty"`
	// Finalize is the cluster version to rise to. Every member must support it.
	Finalize release.Version `json:"finalize,omitempty"`
}

// SetState moves a member to another State, provided that it is in From, if that is set.
type SetState struct {
	ID   rpc.NodeID `json:"id"`
	From State      `json:"from,omitempty"`
	To   State      `json:"to"`
	// Keep is how many other active nodes with the storage role there must be.
	Keep int `json:"keep,omitempty"`
}

// Move gives a group other voters or, with none, says that it has reached the ones it has.
// It is ignored unless the group's placement is still at Version.
type Move struct {
	Group   multiraft.Group `json:"group"`
	Version uint64          `json:"version"`
	Voters  []rpc.NodeID    `json:"voters,omitempty"`
}

// Configure changes some settings of a tenant, which it creates if need be, or of tenant.Template.
type Configure struct {
	Tenant    string           `json:"tenant"`
	Overrides tenant.Overrides `json:"overrides,omitempty"`
	// Restored says that the template comes from a backup, which confirms no retention.
	Restored bool `json:"restored,omitempty"`
	// ByTenant says that the team itself asks for the change. See tenant.OwnChanges.
	ByTenant bool `json:"by_tenant,omitempty"`
	// KeepEqual, from cluster version 10, keeps a team's limit that equals the operator's.
	KeepEqual bool `json:"keep_equal,omitempty"`
	// At is when the change was asked for. Without it no tenant.Renaming or FormerRule is noted, as before cluster version 10.
	At int64 `json:"at,omitempty"`
}

// RejectSeries adds a metric to a tenant's rejected_metrics, or with Undo removes it. Without a Metric it sets
// over_series_limit instead. Unlike a Configure that names the whole list, two of these at once cannot undo each other.
type RejectSeries struct {
	Tenant string `json:"tenant"`
	Metric string `json:"metric,omitempty"`
	Undo   bool   `json:"undo,omitempty"`
}

// SetStored sets a tenant's StoredBytes, unless the tenant that was measured has been deleted since.
type SetStored struct {
	Tenant     string `json:"tenant"`
	Generation uint64 `json:"generation,omitempty"`
	Bytes      int64  `json:"bytes"`
}

// Reshard adds a span to a tenant's layout, or marks an existing span as settled. Before a span is added, all of
// the tenant's partitions must have been fenced for it (see NextSpan).
type Reshard struct {
	Tenant string      `json:"tenant"`
	Span   tenant.Span `json:"span"`
}

// DeleteGroups deletes a tenant's rule groups. An empty Namespace or Name matches all.
type DeleteGroups struct {
	Tenant    string `json:"tenant"`
	Namespace string `json:"namespace,omitempty"`
	Name      string `json:"name,omitempty"`
	// At is the time of the deletion, from cluster version 3.
	At int64 `json:"at,omitempty"`
}

// apply makes a change and raises the version, or returns an error and changes nothing.
func (s *state) apply(c Change) (err error) {
	s.Version++
	switch {
	case c.Join != nil:
		err = s.join(*c.Join)
	case c.Reinstate != 0:
		err = s.reinstate(c.Reinstate)
	case c.SetState != nil:
		err = s.setState(*c.SetState)
	case c.Moves != nil:
		s.move(c.Moves)
	case c.Configure != nil && c.Configure.ByTenant:
		err = s.configureOwn(*c.Configure)
	case c.configuresTemplate():
		err = s.configureTemplate(*c.Configure)
	case c.Configure != nil:
		err = s.configure(*c.Configure)
	case c.RejectSeries != nil:
		err = s.rejectSeries(*c.RejectSeries)
	case c.NoteRejection != nil:
		err = s.noteRejection(*c.NoteRejection)
	case c.AllowFor != nil:
		err = s.allowFor(*c.AllowFor)
	case c.AdoptNotes != nil:
		err = s.adoptNotes(*c.AdoptNotes)
	case c.NoteExpiry != nil:
		s.noteExpiry(*c.NoteExpiry)
	case c.NoteTagKeys != nil:
		err = s.noteTagKeys(*c.NoteTagKeys)
	case c.LearnLabels != nil:
		err = s.learnLabels(*c.LearnLabels)
	case c.Reshard != nil:
		err = s.reshard(*c.Reshard)
	case c.PutGroup != nil:
		err = s.putGroup(*c.PutGroup)
	case c.DeleteGroups != nil:
		s.deleteGroups(*c.DeleteGroups)
	case c.FinishRevisions != nil:
		s.finishRevisions(*c.FinishRevisions)
	case c.NoteShortRecords != nil:
		err = s.noteShortRecords(*c.NoteShortRecords)
	case c.NoteSamplings != nil:
		err = s.noteSamplings(*c.NoteSamplings)
	case c.SkipWindows != nil:
		s.skipWindows(*c.SkipWindows)
	case c.PutPager != nil:
		err = s.putPager(*c.PutPager)
	case c.DeletePager != "":
		s.deletePager(c.DeletePager)
	case c.SetStored != nil:
		err = s.setStored(*c.SetStored)
	case c.DeleteTenant != "":
		s.deleteTenant(c.DeleteTenant)
	case c.FinishDeletion != nil:
		s.finishDeletion(*c.FinishDeletion)
	case c.NoteDeletion != nil:
		s.noteDeletion(*c.NoteDeletion)
	case c.BeginDeletion != nil:
		err = s.beginDeletion(*c.BeginDeletion)
	case c.KeepDeletion != nil:
		err = s.keepDeletion(*c.KeepDeletion)
	case c.ForgetDeletions != nil:
		s.forgetDeletions(c.ForgetDeletions)
	case c.Grant != nil:
		s.grant(*c.Grant)
	case c.GrantOwn != nil:
		err = s.grantOwn(*c.GrantOwn)
	case c.AdoptSenders != nil:
		s.adoptSenders(*c.AdoptSenders)
	case c.EndAwaiting != nil:
		s.endAwaiting(*c.EndAwaiting)
	case c.ConfirmTokens != nil:
		s.confirmTokens(c.ConfirmTokens, c.ConfirmedBy)
	case c.Revoke != "":
		s.revokeWithDescendants(c.Revoke)
	case c.AdoptTokens != nil:
		err = s.adoptTokens(*c.AdoptTokens)
	case c.RevokePeople != nil:
		s.revokePeople(c.RevokePeople)
	case c.NotePerson != nil:
		s.notePerson(*c.NotePerson)
	case c.RevokePerson != nil:
		s.revokePerson(*c.RevokePerson)
	case c.Lost != nil:
		s.removeLost(c.Lost)
	case c.SetBucket != nil:
		s.setBucket(*c.SetBucket)
	case c.MarkSave != nil:
		s.markSave(*c.MarkSave)
	case c.NoteLoneWrites != 0:
		s.noteLoneWrites(c.NoteLoneWrites)
	case c.SetBaseline != nil:
		err = s.setBaseline(*c.SetBaseline)
	case c.NoteBlockGivenUp != 0:
		s.BlockGivenUpAt = c.NoteBlockGivenUp
	case c.OpenRecovery != nil:
		s.openRecovery(*c.OpenRecovery)
	case c.InsertLostEdit != nil:
		err = s.insertLostEdit(*c.InsertLostEdit)
	case c.NoteRestored != nil:
		s.noteRestored(*c.NoteRestored)
	case c.Regions != nil:
		err = s.changeRegions(*c.Regions)
	case c.Finalize != 0:
		err = s.finalize(c.Finalize)
	default:
		err = invalid("the change is empty")
	}
	if err != nil {
		s.Version--
	}
	return err
}

func (s *Snapshot) revoke(id string) {
	if _, issued := s.Tokens[id]; issued {
		delete(s.Tokens, id)
		s.Revoked = append(slices.Clip(s.Revoked), id)
	}
}

func (s *state) configure(c Configure) error {
	if err := tenant.CheckID(c.Tenant); err != nil {
		return invalid("%v", err)
	}
	record, exists := s.Tenants[c.Tenant]
	predecessor, inherits := s.Deleted[c.Tenant]
	if predecessor.Pending {
		return invalid("%v", ErrBeingDeleted)
	}
	if inherits {
		record = TenantRecord{Spans: predecessor.Spans, ShardSize: predecessor.ShardSize, Generation: predecessor.Version}
	}
	if !exists && s.Link != nil {
		record.Region.LostAt = s.Link.UnseenUntil
	}
	if !exists {
		record.Region.Born, record.Region.LostAt = s.sentAt, max(record.Region.LostAt, s.unlessAccepted(s.Unrestored.At))
	}
	if inherits {
		record.Region.Epoch = s.Epoch // A partition that the deletion has not reached may have the predecessor's least epoch.
	}
	record.Overrides = record.Overrides.Merge(c.Overrides)
	settings, err := s.settings(record)
	if err != nil {
		return invalid("%v", err)
	}
	shardSize := min(settings.Partitions, s.InitialCluster.Cluster.Partitions)
	switch named := c.Overrides["partitions"] != nil && record.Overrides["partitions"] != nil; {
	case inherits && named && shardSize < record.ShardSize:
		return invalid("a deleted tenant %s had %d partitions, and a later one of that name cannot have fewer; choose another name",
			c.Tenant, record.ShardSize)
	case inherits:
		record.ShardSize = max(record.ShardSize, shardSize)
		s.topologyVersion = s.Version
		delete(s.Deleted, c.Tenant)
	case !exists:
		record.ShardSize = shardSize
		record.Spans = []tenant.Span{tenant.FirstSpan(shardSize)}
	case named && shardSize < record.ShardSize:
		return invalid("tenant %s has %d partitions, and a tenant is never narrowed: its data would have to move",
			c.Tenant, record.ShardSize)
	case named && shardSize > record.ShardSize:
		record.ShardSize = shardSize
		s.topologyVersion = s.Version
	}
	defer s.noteRenaming(s.tenants[c.Tenant], c)
	defer s.noteFormerRules(s.tenants[c.Tenant], c)
	return s.setTenant(c.Tenant, record)
}

func (s *state) setStored(c SetStored) error {
	record, ok := s.Tenants[c.Tenant]
	if !ok || record.Generation != c.Generation {
		return nil
	}
	record.StoredBytes = c.Bytes
	return s.setTenant(c.Tenant, record)
}

func (s *state) rejectSeries(c RejectSeries) error {
	t := s.tenants[c.Tenant]
	if t == nil {
		return invalid("there is no tenant %s", c.Tenant)
	}
	others := slices.DeleteFunc(append([]string{}, t.Settings.RejectedMetrics...), func(name string) bool { return name == c.Metric })
	var setting string
	var value any
	switch {
	case c.Metric == "" && c.Undo:
		setting, value = "over_series_limit", tenant.Retry
	case c.Metric == "":
		setting, value = "over_series_limit", tenant.Reject
	case c.Undo:
		setting, value = "rejected_metrics", others
	default:
		setting, value = "rejected_metrics", append(others, c.Metric)
	}
	encoded, _ := json.Marshal(value) // Strings always encode.
	return s.configure(Configure{Tenant: c.Tenant, Overrides: tenant.Overrides{setting: encoded}})
}

func (s *state) reshard(c Reshard) error {
	record, ok := s.Tenants[c.Tenant]
	if !ok {
		return invalid("there is no tenant %s", c.Tenant)
	}
	unsettled := slices.Index(record.Spans, tenant.Span{From: c.Span.From, ShardSize: c.Span.ShardSize, Spread: c.Span.Spread})
	switch last := record.Spans[len(record.Spans)-1]; {
	case unsettled > 0:
		record.Spans = slices.Clone(record.Spans)
		record.Spans[unsettled] = c.Span
		return s.setTenant(c.Tenant, record)
	case c.Span.ShardSize <= last.ShardSize:
		return nil
	case c.Span.From <= last.End() || c.Span.ShardSize > s.InitialCluster.Cluster.Partitions:
		return invalid("tenant %s: span %v cannot follow %v", c.Tenant, c.Span, last)
	}
	record.Spans = append(slices.Clip(record.Spans), c.Span)
	record.ShardSize = max(record.ShardSize, c.Span.ShardSize)
	return s.setTenant(c.Tenant, record)
}

func (s *state) putGroup(g RuleGroup) error {
	t := s.tenants[g.Tenant]
	if t == nil {
		return invalid("there is no tenant %s", g.Tenant)
	}
	groups := s.RuleGroups[g.Tenant]
	i, exists := slices.BinarySearchFunc(groups, &g, compareGroups)
	var old *RuleGroup
	after := groups[i:]
	if exists {
		old = groups[i]
		after = groups[i+1:]
		if old.YAML.Equal(g.YAML) {
			return nil
		}
		g.Owner = old.Owner
		g.Created = old.Created
		g.CreatedAt = old.CreatedAt
		g.SkippedUntil, g.RestoredUntil = old.SkippedUntil, old.RestoredUntil
		g.Anchor = cmp.Or(g.Anchor, old.Anchor)
	} else {
		partitions := t.Layout.Partitions()
		g.Owner = partitions[xxh3.HashString(g.Namespace+"/"+g.Name)%uint64(len(partitions))]
		g.Created = s.Version
		g.CreatedAt = g.UpdatedAt
	}
	others := slices.Concat(groups[:i], after)
	if err := checkRuleLimits(t, others, old, &g); err != nil && !g.Exempt {
		return err
	}
	g.Exempt = false
	growth := g.Bytes
	if exists {
		growth -= old.Bytes
	}
	if err := s.checkRuleMemory(&g, others, growth); err != nil {
		return err
	}
	s.ruleBytes[g.Owner] += growth
	g.Revision = s.Version
	s.RulesVersion = s.Version
	s.RuleGroups[g.Tenant] = slices.Insert(others, i, &g)
	s.groupsByOwner[g.Owner] = append(without(s.groupsByOwner[g.Owner], old), &g)
	return nil
}

func compareGroups(a, b *RuleGroup) int {
	return cmp.Or(cmp.Compare(a.Namespace, b.Namespace), cmp.Compare(a.Name, b.Name))
}

// checkRuleLimits refuses a group that takes its tenant over a limit. A group may always be replaced by
// one that is no larger, so that a tenant whose limits were lowered can still work its way down.
func checkRuleLimits(t *tenant.Tenant, others []*RuleGroup, old, g *RuleGroup) error {
	rules, size := g.Rules, g.Bytes
	largest := g
	for _, other := range others {
		rules += other.Rules
		size += other.Bytes
		if other.Bytes > largest.Bytes {
			largest = other
		}
	}
	if limit := t.Settings.MaxRules; limit > 0 && rules > limit && (old == nil || g.Rules > old.Rules) {
		return invalid("tenant %s would have %d rules, over its max_rules of %d", t.ID, rules, limit)
	}
	if limit := t.Settings.MaxRuleBytes; limit > 0 && size > limit && (old == nil || g.Bytes > old.Bytes) {
		return invalid("the rules of tenant %s would take %d bytes of memory once parsed, over its max_rule_bytes of %d. "+
			"This group takes %d, and the largest, %s/%s, takes %d. Delete groups, shorten their regular expressions and labels, "+
			"or ask an administrator to raise the limit", t.ID, size, limit, g.Bytes, largest.Namespace, largest.Name, largest.Bytes)
	}
	return nil
}

// checkRuleMemory refuses a group for which one of the nodes that may come to evaluate it has no room.
func (s *state) checkRuleMemory(g *RuleGroup, others []*RuleGroup, growth int) error {
	if growth <= 0 {
		return nil
	}
	for _, id := range s.Placements[multiraft.Group(g.Owner)].Voters {
		m := s.Members[id]
		holds := func(p model.Partition) bool { return slices.Contains(s.Placements[multiraft.Group(p)].Voters, id) }
		all := growth
		for p, bytes := range s.ruleBytes {
			if holds(p) {
				all += bytes
			}
		}
		held := g.Bytes
		for _, other := range others {
			if holds(other.Owner) {
				held += other.Bytes
			}
		}
		if m.Memory > 0 && held > budget.Share(int(budget.ParsedRules(m.Memory)), all-held) {
			return invalid("the rules of tenant %s would take %d bytes once parsed on one node, which is over the tenant's share of that node's --memory, "+
				"whatever its max_rule_bytes. Delete groups, shorten their regular expressions and labels, or ask an administrator for more memory", g.Tenant, held)
		}
	}
	return nil
}

func (s *state) deleteGroups(c DeleteGroups) {
	var kept []*RuleGroup
	for _, g := range s.RuleGroups[c.Tenant] {
		if cmp.Or(c.Namespace, g.Namespace) != g.Namespace || cmp.Or(c.Name, g.Name) != g.Name {
			kept = append(kept, g)
			continue
		}
		s.groupsByOwner[g.Owner] = without(s.groupsByOwner[g.Owner], g)
		s.ruleBytes[g.Owner] -= g.Bytes
		s.RulesVersion = s.Version
	}
	s.RuleGroups[c.Tenant] = kept
	if kept == nil {
		delete(s.RuleGroups, c.Tenant)
	}
}

func without(groups []*RuleGroup, g *RuleGroup) []*RuleGroup {
	return slices.DeleteFunc(slices.Clone(groups), func(other *RuleGroup) bool { return other == g })
}
