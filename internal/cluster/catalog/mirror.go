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
				Tenant: id, Term: t.Region.Term, LostAt: max(t.LatestLoss(), t.Region.LostAt), Settings: &t.Settings, Tokens: tokens[id],
				Seed: t.Seed(s.InitialCluster.Cluster.Seed), GapAt: max(t.Region.PromotedAt, t.Region.PeerGapAt), Handover: t.Handover(),
				Record: TenantRecord{Overrides: record.Overrides, Generation: record.Generation}.withNotesOf(record),
			}
			if t.Deletions.Last != t.Region.LastEnded {
				d.Deleting = t.Deletions.Last
			}
			all = append(all, d)
		}
		return all
	})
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
	overrides, err := s.overridesFor(p)
	if err != nil {
		return invalid("%v", err)
	}
	for name := range old.Overrides {
		if overrides[name] == nil && name != "partitions" {
			overrides[name] = json.RawMessage("null")
		}
	}
	if err := s.configure(Configure{Tenant: id, Overrides: overrides}); err != nil {
		return err
	}
	record := s.Tenants[id].withNotesOf(p.Record)
	r := &record.Region
	if !exists {
		*r = tenant.Region{Standby: true, Peer: s.Link.Cluster, Generation: p.Record.Generation, Repeated: m.Repeated, Seed: p.Seed, Began: m.At}
	}
	r.Term, r.LostAt, r.PeerGapAt, r.Handover, r.Sum = p.Term, max(r.LostAt, p.LostAt), p.GapAt, p.Handover, m.Sum
	_ = s.setTenant(id, record) // The settings have just been checked.
	s.retentionsVersion = s.Version
	s.mirrorTokens(id, p.Tokens)
	named := map[[2]string]bool{}
	for _, name := range m.Groups {
		named[name] = true
	}
	for _, g := range s.RuleGroups[id] {
		if !named[[2]string{g.Namespace, g.Name}] {
			s.deleteGroups(DeleteGroups{Tenant: id, Namespace: g.Namespace, Name: g.Name})
		}
	}
	if !m.HasPager {
		s.deletePager(id)
	}
	return nil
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
	delete(overrides, "partitions")
	if p.Settings.Partitions > max(s.Tenants[p.Tenant].ShardSize, s.Deleted[p.Tenant].ShardSize, 1) {
		overrides["partitions"] = json.RawMessage(strconv.Itoa(p.Settings.Partitions))
	}
	return overrides, nil
}

func (s *state) mirrorTokens(id string, tokens []Token) {
	// Every copy must list the revoked tokens in the same order.
	for _, token := range s.tokensByTenant(func(other string) bool { return other == id })[id] {
		if !slices.ContainsFunc(tokens, func(t Token) bool { return t.ID == token.ID }) {
			s.revoke(token.ID)
		}
	}
	for _, token := range tokens {
		if token.Tenant == id {
			s.putCopiedToken(token)
		}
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
