package catalog

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strconv"

	"github.com/harborlight/tidemark/internal/tenant"
)

// A Document is what a catalog has of a tenant and a standby needs. What it points to is shared and immutable.
type Document struct {
	Profile
	Groups []*RuleGroup `json:"groups,omitempty"`
	Pager  *Pager       `json:"pager,omitempty"`
	// Deleted is as in tenant.Region. Deleting is the ID of a deletion that has begun and not ended, or 0.
	Deleted  tenant.DeletionLog `json:"deleted,omitzero"`
	Deleting uint64             `json:"deleting,omitempty"`
	// Of is the tenant that it was made from.
	Of *tenant.Tenant `json:"-"`
}

// A Profile is the part of a Document that goes into the tenant's record, and its tokens.
type Profile struct {
	Tenant   string          `json:"tenant"`
	Term     uint64          `json:"term,omitempty"`
	LostAt   int64           `json:"lost_at,omitempty"`
	GapAt    int64           `json:"gap_at,omitempty"`
	Seed     uint64          `json:"seed"`
	Handover tenant.Handover `json:"handover,omitzero"`
	// Record has only the fields that mean the same in any cluster, and the Generation.
	Record   TenantRecord     `json:"record"`
	Settings *tenant.Settings `json:"settings"`
	Tokens   []Token          `json:"tokens,omitempty"`
	// These are in a change from cluster version 12. Born is as in tenant.Region. RecoveredAt is the catalog's for as long as what it
	// has forgotten may yet be put back: until the tenant's loss is accepted, and the retentions are confirmed.
	Born        int64 `json:"born,omitempty"`
	RecoveredAt int64 `json:"recovered_at,omitempty"`
}

// Common is what a catalog has beside its tenants, and a standby of all of them needs.
type Common struct {
	Template tenant.Overrides `json:"template,omitempty"`
	// Tokens are those of administrators, and of names that have no tenant yet.
	Tokens        []Token          `json:"tokens,omitempty"`
	Revoked       []string         `json:"revoked,omitempty"`
	RevokedPeople map[string]int64 `json:"revoked_people,omitempty"`
}

// Documents returns those of the wanted tenants that are no standbys themselves.
func (c *Catalog) Documents(wanted func(id string) bool) []Document {
	return read(c, func(s *state) (all []Document) {
		tokens := s.tokensByTenant(wanted)
		for id, t := range s.tenants {
			if !wanted(id) || t.Region.Standby {
				continue
			}
			record := s.Tenants[id]
			d := Document{Groups: s.RuleGroups[id], Pager: s.Pagers[id], Deleted: t.Region.Deleted, Of: t}
			d.Profile = Profile{
				Tenant: id, Term: t.Region.Term, LostAt: lostAt(t), Settings: &t.Settings, Tokens: tokens[id],
				Seed: t.Seed(s.InitialCluster.Cluster.Seed), Handover: t.Handover(),
				GapAt:  max(t.Region.PromotedAt, t.Region.PeerGapAt, t.Awaiting.Loading),
				Record: TenantRecord{Overrides: record.Overrides, Generation: record.Generation}.withNotesOf(record), Born: t.Region.Born,
			}
			if (s.UnconfirmedRetentions || !t.Settings.AcceptsLoss(s.RecoveredAt)) && !t.IsMended(s.RecoveredAt) {
				d.RecoveredAt = s.RecoveredAt
			}
			if t.Deletions.Last != t.Region.LastEnded {
				d.Deleting = t.Deletions.Last
			}
			all = append(all, d)
		}
		return all
	})
}

// lostAt returns the time of the latest loss of a tenant's that the catalog knows of.
func lostAt(t *tenant.Tenant) int64 {
	at := t.Region.LostAt
	if gap, ok := t.GapSinceBackup(); ok {
		at = max(at, gap.At)
	}
	if t.IsMended(t.LatestLoss()) {
		return at
	}
	return max(t.LatestLoss(), at)
}

// Common returns that of this catalog.
func (c *Catalog) Common() Common {
	return read(c, func(s *state) Common {
		tokens := s.tokensByTenant(func(id string) bool { return s.tenants[id] == nil })
		common := Common{Template: s.Template, Revoked: s.Revoked, RevokedPeople: s.RevokedPeople}
		for _, id := range slices.Sorted(maps.Keys(tokens)) {
			common.Tokens = append(common.Tokens, tokens[id]...)
		}
		return common
	})
}

func (s *state) tokensByTenant(wanted func(id string) bool) map[string][]Token {
	all := map[string][]Token{}
	for _, token := range s.Tokens {
		if wanted(token.Tenant) {
			all[token.Tenant] = append(all[token.Tenant], token)
		}
	}
	for _, own := range all {
		slices.SortFunc(own, func(a, b Token) int { return cmp.Compare(a.ID, b.ID) })
	}
	return all
}

func (r TenantRecord) withNotesOf(from TenantRecord) TenantRecord {
	r.RaisedFromDays, r.Rejections, r.Learned, r.TagKeys = from.RaisedFromDays, from.Rejections, from.Learned, from.TagKeys
	r.TokensMade, r.KeptNames, r.Renamings, r.FormerRules = from.TokensMade, from.KeptNames, from.Renamings, from.FormerRules
	r.Expiring, r.Samplings, r.ShortRecords = r.Expiring || from.Expiring, from.Samplings, from.ShortRecords
	return r
}

// A Mirror copies one thing into a standby's catalog. A new rule group is known by its version, so each needs a change of its own.
type Mirror struct {
	// Profile also deletes the tenant's groups that are not among Groups, by namespace and name, and its pager unless it HasPager.
	Profile  *Profile    `json:"profile,omitempty"`
	Groups   [][2]string `json:"groups,omitempty"`
	HasPager bool        `json:"has_pager,omitempty"`
	// Sum is as in tenant.Region, and so is Repeated, for a tenant that is new.
	Sum      uint64              `json:"sum,omitempty"`
	Repeated tenant.DeletionMark `json:"repeated,omitzero"`
	At       int64               `json:"at,omitempty"`

	Group *RuleGroup `json:"group,omitempty"`
	Pager *Pager     `json:"pager,omitempty"`
	// Delete is the name of a tenant that has been deleted there, and Generation that of its copy.
	Delete     string `json:"delete,omitempty"`
	Generation uint64 `json:"generation,omitempty"`
	// Common is taken without its Template.
	Common *Common `json:"common,omitempty"`
}

func (s *state) mirror(m Mirror) error {
	switch {
	case m.Profile != nil:
		defer s.measure(m.Profile.Tenant)
		return s.mirrorProfile(m)
	case m.Group != nil && s.isCopy(m.Group.Tenant):
		defer s.measure(m.Group.Tenant)
		return s.putGroup(*m.Group)
	case m.Pager != nil && s.isCopy(m.Pager.Tenant):
		defer s.measure(m.Pager.Tenant)
		return s.putPager(*m.Pager)
	case s.isCopy(m.Delete) && s.Tenants[m.Delete].Generation == m.Generation:
		s.deleteTenant(m.Delete)
		s.measure(m.Delete)
		return nil
	case m.Common != nil && s.Link.All:
		s.mirrorCommon(*m.Common)
		return nil
	}
	return invalid("that is no longer being copied")
}

func (s *state) mirrorProfile(m Mirror) error {
	p, id := m.Profile, m.Profile.Tenant
	old, exists := s.Tenants[id]
	if !s.Link.Covers(id) || p.Settings == nil || (exists && (!s.isCopy(id) || old.Region.Generation != p.Record.Generation)) {
		return invalid("tenant %s is not being copied", id)
	}
	if born := old.Region.Born; born != 0 && p.Born != 0 && born != p.Born {
		return invalid("the other cluster has forgotten it, and has made another of its name; promote or delete it here")
	}
	overrides, err := s.overridesFor(p)
	if err != nil {
		return invalid("%v", err)
	}
	for name := range old.Overrides {
		if overrides[name] == nil && name != "partitions" {
			overrides[name] = json.RawMessage("null")
		}
	}
	kept, revokedWithPredecessor := s.keep(m, overrides), s.Deleted[id].Tokens
	if err := s.configure(Configure{Tenant: id, Overrides: overrides}); err != nil {
		return err
	}
	record := s.Tenants[id].withNotesOf(p.Record)
	r := &record.Region
	if !exists {
		*r = tenant.Region{Standby: true, Peer: s.Link.Cluster, Generation: p.Record.Generation, Repeated: m.Repeated, Seed: p.Seed, Began: m.At, Epoch: r.Epoch}
	}
	r.PinsAcceptance = record.Overrides[lossAcceptedUntil] != nil && p.Record.Overrides[lossAcceptedUntil] == nil && !s.Versions.Current.WritesV11()
	r.Term, r.LostAt, r.PeerGapAt, r.Handover, r.Sum = p.Term, max(r.LostAt, p.LostAt), p.GapAt, p.Handover, m.Sum
	if r.Born, r.Kept, r.Edits = cmp.Or(p.Born, r.Born), kept, nil; p.GapAt == 0 {
		r.Deleted = tenant.DeletionLog{} // The Bequest has been taken.
	}
	_ = s.setTenant(id, record) // The settings have just been checked.
	s.retentionsVersion = s.Version
	s.mirrorTokens(id, p.Tokens, revokedWithPredecessor)
	for _, item := range s.itemsNotIn(m) {
		if _, isKept := slices.BinarySearch(kept.Items, item); !isKept {
			s.dropItem(id, item)
		}
	}
	return nil
}

// itemsNotIn returns, in order, the rule groups, the pager and the tokens that a copy has and its profile lacks.
func (s *state) itemsNotIn(m Mirror) (items []tenant.Item) {
	id, named := m.Profile.Tenant, map[[2]string]bool{}
	for _, name := range m.Groups {
		named[name] = true
	}
	for _, g := range s.RuleGroups[id] {
		if !named[[2]string{g.Namespace, g.Name}] {
			items = append(items, tenant.GroupItem(g.Namespace, g.Name))
		}
	}
	if !m.HasPager && s.Pagers[id] != nil {
		items = append(items, tenant.PagerItem)
	}
	for _, token := range s.Tokens {
		if token.Tenant == id && !slices.ContainsFunc(m.Profile.Tokens, func(t Token) bool { return t.ID == token.ID }) {
			items = append(items, tenant.TokenItem(token.ID))
		}
	}
	slices.Sort(items)
	return items
}

// dropItem takes one of itemsNotIn from a copy. It revokes no token, since only the other cluster can say that somebody has.
func (s *state) dropItem(id string, item tenant.Item) {
	if namespace, name, isGroup := item.Group(); isGroup {
		s.deleteGroups(DeleteGroups{Tenant: id, Namespace: namespace, Name: name})
	} else if token, isToken := item.Token(); isToken && s.Versions.Current.WritesV11() {
		s.revoke(token)
	} else if isToken {
		delete(s.Tokens, token)
	} else {
		s.deletePager(id)
	}
}

// keep returns what a copy holds on to while the other catalog's recovery is open, since that may have forgotten it. What goes from
// that catalog after the recovery has been deleted by a person. It also changes the overrides, so that no point expires sooner.
func (s *state) keep(m Mirror, overrides tenant.Overrides) tenant.Kept {
	p, t := m.Profile, s.tenants[m.Profile.Tenant]
	kept := tenant.Kept{RecoveredAt: p.RecoveredAt}
	if p.RecoveredAt == 0 || t == nil {
		return kept
	}
	before := t.Region.Kept
	kept.Items = slices.DeleteFunc(s.itemsNotIn(m), func(item tenant.Item) bool {
		return before.RecoveredAt == p.RecoveredAt && !slices.Contains(before.Items, item)
	})
	if days := t.Settings.RetentionDays; days > p.Settings.RetentionDays {
		overrides["retention_days"] = strconv.AppendFloat(nil, days, 'f', -1, 64)
		kept.Items = append(kept.Items, tenant.SettingItem("retention_days"))
	}
	if len(p.Settings.RetentionRules) > 0 && !slices.Equal(t.Settings.RetentionRules, p.Settings.RetentionRules) {
		overrides["retention_rules"] = json.RawMessage("[]")
	}
	slices.Sort(kept.Items)
	return kept
}

// overridesFor returns a profile's own, and whatever else this cluster's template would set otherwise. It names the number of
// partitions only to widen the tenant.
func (s *state) overridesFor(p *Profile) (tenant.Overrides, error) {
	here, err := s.settings(p.Record)
	if err != nil {
		return nil, err
	}
	var values [2]tenant.Overrides
	for i, settings := range []*tenant.Settings{&here, p.Settings} {
		encoded, err := json.Marshal(settings)
		if err := cmp.Or(err, json.Unmarshal(encoded, &values[i])); err != nil {
			return nil, err
		}
	}
	overrides := tenant.Overrides{}
	maps.Copy(overrides, p.Record.Overrides)
	for name, value := range values[1] {
		if !bytes.Equal(value, values[0][name]) {
			overrides[name] = value
		}
	}
	if p.Settings.ConfirmSeconds == nil && here.ConfirmSeconds != nil && !s.Versions.Current.WritesV11() {
		// An override of null would mean this cluster's default.
		overrides["confirm_seconds"] = pinnedConfirm(p.Settings)
	}
	delete(overrides, "partitions")
	if p.Settings.Partitions > max(s.Tenants[p.Tenant].ShardSize, s.Deleted[p.Tenant].ShardSize, 1) {
		overrides["partitions"] = json.RawMessage(strconv.Itoa(p.Settings.Partitions))
	}
	return overrides, nil
}

// mirrorTokens adds a profile's tokens. See DeletedTenant.Tokens for the last argument.
func (s *state) mirrorTokens(id string, tokens []Token, revokedWithPredecessor []string) {
	for _, token := range tokens {
		if token.Tenant != id {
			continue
		}
		if slices.Contains(revokedWithPredecessor, token.ID) {
			s.Revoked = slices.DeleteFunc(slices.Clone(s.Revoked), func(revoked string) bool { return revoked == token.ID })
		}
		s.putCopiedToken(token)
	}
}

// putCopiedToken undoes no revocation, and leaves alone a token of that ID which is another's.
func (s *state) putCopiedToken(token Token) {
	if here, isLive := s.Tokens[token.ID]; (isLive && here.Tenant == token.Tenant) || (!isLive && !slices.Contains(s.Revoked, token.ID)) {
		s.Tokens[token.ID] = token
	}
}

func (s *state) mirrorCommon(c Common) {
	isOwn := func(id string) bool { return s.tenants[id] != nil && !s.isCopy(id) }
	for _, id := range c.Revoked {
		if token, isLive := s.Tokens[id]; isLive && !isOwn(token.Tenant) {
			s.revoke(id)
		}
	}
	for _, token := range c.Tokens {
		if !isOwn(token.Tenant) {
			s.putCopiedToken(token)
		}
	}
	people := map[string]int64{}
	maps.Copy(people, s.RevokedPeople)
	for name, at := range c.RevokedPeople {
		people[name] = max(people[name], at)
	}
	s.RevokedPeople = people
}
