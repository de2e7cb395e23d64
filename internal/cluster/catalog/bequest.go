package catalog

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/tenant"
)

// A standby that is promoted during a cut lacks the edits that the other cluster has acknowledged meanwhile. So from cluster version 12
// both note which items a person edits. When the old cluster yields, the new one inherits those that it has not edited itself.
//
// Edits from after the promotion are not inherited. An operator may well delete the old cluster's rules or pager then, to quiet it.

// A Bequest is what a tenant that has yielded has, and the promoted one may lack, apart from points and dashboards.
type Bequest struct {
	// LostAt is the time of its latest loss that the catalog knows of.
	LostAt int64 `json:"lost_at,omitempty"`
	// Deleted is its log of deletions of series, or nil if that was not kept.
	Deleted *tenant.DeletionLog `json:"deleted,omitempty"`
	// Edited are the items, whose values are in the rest unless they have been deleted.
	Edited    []tenant.Item    `json:"edited,omitempty"`
	Overrides tenant.Overrides `json:"overrides,omitempty"`
	Groups    []*RuleGroup     `json:"groups,omitempty"`
	Pager     *Pager           `json:"pager,omitempty"`
	// Defaults has what each edited setting is there without an override.
	Defaults tenant.Overrides `json:"defaults,omitempty"`
	// LacksEdits says that there was no room to note all the items.
	LacksEdits bool `json:"lacks_edits,omitempty"`
}

// editMargin allows for an edit being dated before it is made, and by another node.
const editMargin = time.Minute

// uninherited are the settings that speak of one cluster.
var uninherited = []string{"partitions", "loss_accepted_until", "restoring"}

// Bequest returns that of a tenant which has yielded.
func (c *Catalog) Bequest(y Yield) Bequest {
	return read(c, func(s *state) Bequest { return s.bequest(y) })
}

func (s *state) bequest(y Yield) (b Bequest) {
	t := s.tenants[y.Tenant]
	if t == nil {
		return b
	}
	if b.LostAt = lostAt(t); t.Region.Deleted.End != (tenant.DeletionMark{}) {
		b.Deleted = new(t.Region.Deleted.Confirm(y.Repeated))
	}
	from := s.uncopiedFrom(y.Copied.AsOf)
	b.LacksEdits = t.Region.Edits.HaveOverflowed() && t.Region.Edits[0].At > from
	// An edit of the template is one of each tenant that goes by it.
	inherited := slices.DeleteFunc(slices.Clone(s.TemplateEdits), func(e tenant.Edit) bool {
		name, _ := e.Item.Setting()
		return t.Overrides[name] != nil
	})
	for _, e := range slices.Concat(t.Region.Edits, inherited) {
		if e.Item != "" && from < e.At && e.At < y.PromotedAt && !slices.Contains(b.Edited, e.Item) {
			b.Edited = append(b.Edited, e.Item)
		}
	}
	if len(b.Edited) == 0 {
		return b
	}
	b.Overrides, b.Defaults = t.Overrides, s.defaultsOf(t.ID)
	maps.DeleteFunc(b.Defaults, func(name string, _ json.RawMessage) bool { return !slices.Contains(b.Edited, tenant.SettingItem(name)) })
	for _, g := range s.RuleGroups[t.ID] {
		if slices.Contains(b.Edited, tenant.GroupItem(g.Namespace, g.Name)) {
			b.Groups = append(b.Groups, g)
		}
	}
	if slices.Contains(b.Edited, tenant.PagerItem) {
		b.Pager = s.Pagers[t.ID]
	}
	return b
}

// BeforeDeletingDashboard must succeed before a person's deletion of one. A promoted copy then need not take its absence for that.
func (c *Catalog) BeforeDeletingDashboard(ctx context.Context, tenantID, id string) error {
	if t, exists := c.Tenant(tenantID); !exists || !t.Region.Followed || c.Versions().Current.WritesV11() {
		return nil
	}
	return c.ChangeRegions(ctx, RegionChange{Edited: map[string]tenant.Item{tenantID: tenant.DashboardItem(id)}})
}

// DefaultsOf returns the value that each of a tenant's settings would have without an override. None is null.
func (c *Catalog) DefaultsOf(id string) tenant.Overrides {
	return read(c, func(s *state) tenant.Overrides { return s.defaultsOf(id) })
}

func (s *state) defaultsOf(id string) tenant.Overrides {
	settings, _ := s.settings(TenantRecord{KeptNames: s.Tenants[id].KeptNames}) // They were checked when they were set.
	values := valuesOf(&settings)
	if t := s.tenants[id]; t != nil && settings.ConfirmSeconds == nil {
		own := t.Settings
		own.ConfirmSeconds = nil
		values["confirm_seconds"] = pinnedConfirm(&own)
	}
	return values
}

// HasBequest reports whether a tenant that has yielded has edits that the other cluster may have yet to inherit.
func HasBequest(t *tenant.Tenant) bool {
	return slices.ContainsFunc(t.Region.Edits, func(e tenant.Edit) bool { return e.At > t.Region.Began-editMargin.Milliseconds() })
}

// uncopiedFrom returns the time after which a copy may lack edits. It does no harm to inherit one that was copied, unless this catalog
// has forgotten a later one.
func (s *state) uncopiedFrom(asOf int64) int64 {
	if from := asOf - editMargin.Milliseconds(); s.RecoveredAt < from {
		return from
	}
	return asOf
}

// Changes returns one for each edited item. Each is refused with ErrConflict if the tenant has had that edited since its promotion.
// It takes this catalog's DefaultsOf, since a setting must keep its value where the two differ.
func (b Bequest) Changes(id string, defaults tenant.Overrides, now int64) (all []Change) {
	for _, item := range b.Edited {
		c := Change{Inherited: true}
		setting, isSetting := item.Setting()
		namespace, name, isGroup := item.Group()
		i := slices.IndexFunc(b.Groups, func(g *RuleGroup) bool { return g.Namespace == namespace && g.Name == name })
		switch {
		case isSetting && !slices.Contains(uninherited, setting):
			c.Configure = &Configure{Tenant: id, Overrides: tenant.Overrides{setting: json.RawMessage("null")}, At: now}
			if value := b.Overrides[setting]; value != nil {
				c.Configure.Overrides[setting] = value
			} else if value := b.Defaults[setting]; value == nil {
				continue
			} else if c.OfDefault = true; !bytes.Equal(value, defaults[setting]) {
				c.Configure.Overrides[setting] = value
			}
		case isGroup && i >= 0:
			c.PutGroup = new(*b.Groups[i])
			c.PutGroup.Tenant, c.PutGroup.UpdatedAt, c.PutGroup.Exempt = id, now, true
		case isGroup && namespace != "" && name != "":
			c.DeleteGroups = &DeleteGroups{Tenant: id, Namespace: namespace, Name: name, At: now}
		case item == tenant.PagerItem && b.Pager != nil:
			c.PutPager = &Pager{Tenant: id, Config: b.Pager.Config, ParsedBytes: b.Pager.ParsedBytes, UpdatedAt: now}
		case item == tenant.PagerItem:
			c.DeletePager = id
		default:
			continue
		}
		all = append(all, c)
	}
	return all
}

// TokensMadeSince returns the live tokens that were made since a copy's time, by the name of their tenant. An administrator's has none.
func (c *Catalog) TokensMadeSince(asOf map[string]int64) []Token {
	return read(c, func(s *state) (made []Token) {
		for _, token := range s.Tokens {
			if since, isWanted := asOf[token.Tenant]; isWanted && token.CreatedAt > s.uncopiedFrom(since) {
				made = append(made, token)
			}
		}
		return made
	})
}

// Revocations are all that a catalog has recorded.
type Revocations struct {
	Tokens []string         `json:"tokens,omitempty"`
	People map[string]int64 `json:"people,omitempty"`
}

// Revocations returns this catalog's. The caller must not change them.
func (c *Catalog) Revocations() Revocations {
	return read(c, func(s *state) Revocations { return Revocations{s.Revoked, s.RevokedPeople} })
}

// LackedRevocations returns the changes that repeat another cluster's, for the tokens of some tenants. The empty name stands for the
// administrators, and for the people. If the clusters share all tenants, they also share the names that have none yet.
func (c *Catalog) LackedRevocations(other Revocations, sharesAll bool, isShared func(id string) bool) []Change {
	return read(c, func(s *state) (all []Change) {
		for _, id := range other.Tokens {
			if token, isLive := s.Tokens[id]; isLive && (isShared(token.Tenant) || (sharesAll && s.tenants[token.Tenant] == nil)) {
				all = append(all, Change{Revoke: id})
			}
		}
		for name, at := range other.People {
			if at > s.RevokedPeople[name] && isShared("") {
				all = append(all, Change{RevokePerson: &RevokePerson{Name: name, At: at}})
			}
		}
		return all
	})
}

// Makers returns, by their IDs, who has made or adopted the tokens of some tenants that are not suspended.
func (c *Catalog) Makers(isShared func(id string) bool) map[string]string {
	return read(c, func(s *state) map[string]string {
		makers := map[string]string{}
		for id, token := range s.Tokens {
			if !token.Suspended && isShared(token.Tenant) && len(s.Revoked)+len(s.RevokedPeople) > 0 {
				makers[id] = token.MadeBy
			}
		}
		return makers
	})
}

// LackedAdoptions takes the Makers of a catalog that has all of this one's revocations of tokens. A token that works there and is
// suspended here has been adopted there, or its maker has. It returns the changes for those whose makers work here.
func (c *Catalog) LackedAdoptions(makers map[string]string, isShared func(id string) bool) []Change {
	return read(c, func(s *state) (all []Change) {
		for id, maker := range makers {
			token := s.Tokens[id]
			if !token.Suspended || !isShared(token.Tenant) {
				continue
			}
			adopter, isToken := s.Tokens[maker]
			if token.MadeBy = maker; (isToken && !adopter.Suspended) || maker == "" || s.hasUnrevokedPerson(token) {
				all = append(all, Change{AdoptTokens: &AdoptTokens{IDs: []string{id}, MadeBy: maker}})
			}
		}
		return all
	})
}

// hasUnrevokedPerson reports whether a token's maker is a person who has never been revoked.
func (s *state) hasUnrevokedPerson(token Token) bool {
	names := token.makersNames()
	return len(names) > 0 && !slices.ContainsFunc(names, func(name string) bool { return s.RevokedPeople[name] != 0 })
}

// namedItems returns the tenant that a person's edit is for, or an empty name, and the items that it names.
func (c Change) namedItems() (id string, items []tenant.Item) {
	switch {
	case c.Configure != nil:
		for _, name := range slices.Sorted(maps.Keys(c.Configure.Overrides)) {
			items = append(items, tenant.SettingItem(name))
		}
		return c.Configure.Tenant, items
	case c.RejectSeries != nil:
		return c.RejectSeries.Tenant, nil
	case c.PutGroup != nil:
		return c.PutGroup.Tenant, []tenant.Item{tenant.GroupItem(c.PutGroup.Namespace, c.PutGroup.Name)}
	case c.DeleteGroups != nil && c.DeleteGroups.Name != "":
		return c.DeleteGroups.Tenant, []tenant.Item{tenant.GroupItem(c.DeleteGroups.Namespace, c.DeleteGroups.Name)}
	case c.DeleteGroups != nil:
		return c.DeleteGroups.Tenant, nil
	case c.Grant != nil || c.GrantOwn != nil:
		token := cmp.Or(c.Grant, c.GrantOwn)
		return token.Tenant, []tenant.Item{tenant.TokenItem(token.ID)}
	case c.PutPager != nil:
		return c.PutPager.Tenant, []tenant.Item{tenant.PagerItem}
	}
	return c.DeletePager, []tenant.Item{tenant.PagerItem}
}

func (s *state) mayInherit(c Change) bool {
	if c.Grant != nil {
		_, isLive := s.Tokens[c.Grant.ID]
		return !isLive && !slices.Contains(s.Revoked, c.Grant.ID) && (c.Grant.Tenant == "" || s.Tenants[c.Grant.Tenant].Region.PromotedAt != 0)
	}
	id, items := c.namedItems()
	r := s.Tenants[id].Region
	isLaterDefault := func(e tenant.Edit) bool {
		name, _ := e.Item.Setting()
		return e.At >= r.PromotedAt && slices.Contains(items, e.Item) && s.Tenants[id].Overrides[name] == nil && c.OfDefault
	}
	return r.PromotedAt != 0 && !slices.ContainsFunc(items, r.Edits.MayHave) && !slices.ContainsFunc(s.TemplateEdits, isLaterDefault)
}

// An edit is a change that is being applied, with what its tenant had before.
type edit struct {
	tenant    string
	items     []tenant.Item
	overrides tenant.Overrides
	groups    []*RuleGroup
}

// beforeEdit returns nil unless the change is to be noted.
func (s *state) beforeEdit(c Change) *edit {
	id, items := c.namedItems()
	if record := s.Tenants[id]; s.sentAt != 0 && (record.Region.Followed || (id == tenant.Template && c.Configure != nil && !c.Configure.Restored)) {
		return &edit{id, items, record.Overrides, s.RuleGroups[id]}
	}
	return nil
}

// noteEdits also finds the items that a change has altered without naming them.
func (s *state) noteEdits(e *edit) {
	if e == nil {
		return
	}
	if e.tenant == tenant.Template {
		s.TemplateEdits = s.TemplateEdits.With(s.sentAt, e.items...)
		return
	}
	after := s.Tenants[e.tenant].Overrides
	for name := range e.overrides.Merge(after) {
		if !bytes.Equal(e.overrides[name], after[name]) {
			e.items = append(e.items, tenant.SettingItem(name))
		}
	}
	for _, g := range e.groups {
		if s.group(g) == nil {
			e.items = append(e.items, tenant.GroupItem(g.Namespace, g.Name))
		}
	}
	slices.Sort(e.items)
	s.editRegion(e.tenant, func(r *tenant.Region) { r.Edits = r.Edits.With(s.sentAt, slices.Compact(e.items)...) })
	s.measure(e.tenant)
}
