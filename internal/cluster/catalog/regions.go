package catalog

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/tenant"
)

// This file has what both clusters keep when one follows the other, mirror.go what a standby copies into its catalog, and takeover.go how they change places.
//
// Invariants:
//   - Only a tenant that is a standby of the linked cluster takes a change of the copy's, so a late one does nothing after a promotion.
//   - A tenant yields only to a higher term, so two clusters never both yield.

// Shares is into how many parts the followed tenants are hashed. One node copies each.
const Shares = 8

// ShareOf returns the share of a tenant.
func ShareOf(id string) int { return int(xxh3.HashString(id) % Shares) }

// A Link leads to the cluster that this one follows. It is immutable.
type Link struct {
	URL     string `json:"url"`
	Token   string `json:"token,omitempty"`
	Cluster uint64 `json:"cluster"`
	// Tenants, in order, are those that are followed, unless All are. A link to none lasts until those that were promoted have been filled in.
	All     bool     `json:"all,omitempty"`
	Tenants []string `json:"tenants,omitempty"`
	// UnseenUntil is when All were promoted, for as long as the other cluster may have tenants of which this one has not heard.
	UnseenUntil int64 `json:"unseen_until,omitempty"`

	Shares [Shares]Progress `json:"shares,omitzero"`
	// Runs has the epoch of each share's Run, from cluster version 12.
	Runs [Shares]uint64 `json:"runs,omitzero"`
	// Hindrances, from cluster version 12, say why a share's takeover does not end, although the other cluster answers.
	Hindrances [Shares]string `json:"hindrances,omitzero"`
	// Deleted, from cluster version 12, has the promoted tenants that were deleted here, until the other cluster has yielded them.
	Deleted map[string]Yield `json:"deleted,omitempty"`
}

// Covers reports whether a name is followed. The link may be nil.
func (l *Link) Covers(id string) bool {
	if l == nil {
		return false
	}
	_, isNamed := slices.BinarySearch(l.Tenants, id)
	return l.All || isNamed
}

// Progress is what a share's current tenants have.
type Progress struct {
	tenant.Copied
	// Behind has the exceptions.
	Behind map[string]tenant.Copied `json:"behind,omitempty"`
	// Problem says why the share is not being copied, or not all of it.
	Problem string `json:"problem,omitempty"`
}

// A RegionChange is made from cluster version 11. One of the fields after Peer and By is set.
type RegionChange struct {
	// Peer is the ID of the other cluster.
	Peer uint64 `json:"peer,omitempty"`
	// By, from cluster version 12, is the run that makes a change for the link. Begin starts one.
	By    *Run `json:"by,omitempty"`
	Begin *Run `json:"begin,omitempty"`

	// Follow adds to the link. Unfollow takes a tenant from it, or with an empty name ends it.
	Follow   *Link    `json:"follow,omitempty"`
	Unfollow *string  `json:"unfollow,omitempty"`
	Mirror   *Mirror  `json:"mirror,omitempty"`
	Advance  *Advance `json:"advance,omitempty"`
	Promote  *Promote `json:"promote,omitempty"`
	// Repeated sets Region.Repeated. Restart has a tenant copied from the beginning. Filled ends the gaps of promoted tenants, given their terms.
	Repeated map[string]tenant.DeletionMark `json:"repeated,omitempty"`
	Restart  string                         `json:"restart,omitempty"`
	Filled   map[string]uint64              `json:"filled,omitempty"`
	// FilledAt goes with Filled. The other cluster's rules had stopped by then.
	FilledAt int64 `json:"filled_at,omitempty"`
	// LostAt goes with Filled, from cluster version 12, and raises that of some tenants. Mended goes with Restart, and raises the tenant's.
	LostAt map[string]int64 `json:"lost_at,omitempty"`
	Mended int64            `json:"mended,omitempty"`
	// Hindrance, from cluster version 12, sets that of the share that it is By.
	Hindrance *string `json:"hindrance,omitempty"`
	// Yielded, from cluster version 12, takes tenants out of the Link's Deleted.
	Yielded []string `json:"yielded,omitempty"`
	// Seen ends the Link's UnseenUntil of that time.
	Seen int64 `json:"seen,omitempty"`
	// Recorded adds to the former rules of each tenant's Handover. It needs no link.
	Recorded map[string]map[string]time.Duration `json:"recorded,omitempty"`
	// Retire needs no link either.
	Retire *Retire `json:"retire,omitempty"`
	// Edited, from cluster version 12, notes an item of some followed tenants that is kept outside the catalog. It needs no link.
	Edited map[string]tenant.Item `json:"edited,omitempty"`

	// The rest are made at the cluster that is followed. Confirmed has, for each tenant that a standby wants, up to where
	// deletions need not be kept for it.
	Confirmed map[string]tenant.DeletionMark `json:"confirmed,omitempty"`
	Yield     []Yield                        `json:"yield,omitempty"`
}

// Advance records a round of one share.
type Advance struct {
	Share int `json:"share"`
	Progress
	// Joined are the tenants that are current from now on. LostAt raises that of some.
	Joined []string         `json:"joined,omitempty"`
	LostAt map[string]int64 `json:"lost_at,omitempty"`
}

// Retire notes how far back the rules reach that an edit is about to change or delete, by metric.
type Retire struct {
	Tenant  string                   `json:"tenant"`
	At      int64                    `json:"at"`
	Reaches map[string]time.Duration `json:"reaches"`
}

// ChangeRegions makes a change.
func (c *Catalog) ChangeRegions(ctx context.Context, change RegionChange) error {
	return c.Apply(ctx, Change{Regions: &change})
}

// Link returns nil unless the cluster follows another.
func (c *Catalog) Link() *Link { return read(c, func(s *state) *Link { return s.Link }) }

// IsStandby reports whether a tenant is a copy, or a name is about to be.
func (c *Catalog) IsStandby(id string) bool {
	return read(c, func(s *state) bool { return s.isStandby(id) })
}

func (s *state) isStandby(id string) bool {
	if t := s.tenants[id]; t != nil {
		return t.Region.Standby
	}
	deleted := s.Deleted[id]
	return (deleted.Pending && deleted.WasCopy) || (s.Link.Covers(id) && tenant.CheckID(id) == nil)
}

// Copied returns what a tenant has of the one that it is or was a copy of.
func (c *Catalog) Copied(id string) tenant.Copied {
	return read(c, func(s *state) tenant.Copied { return s.copied(id) })
}

// UnseenUntil is the Link's until the default settings accept that loss, and otherwise 0. A tenant that is made meanwhile has it as its LostAt.
func (c *Catalog) UnseenUntil() int64 {
	if link := c.Link(); link != nil && link.UnseenUntil != 0 && !c.Template().AcceptsLoss(link.UnseenUntil) {
		return link.UnseenUntil
	}
	return 0
}

// BoundWatermark lowers this cluster's own watermark of a tenant to the one that it has copied, if it is a standby.
func (c *Catalog) BoundWatermark(id string, own int64) int64 {
	return read(c, func(s *state) int64 {
		if s.isStandby(id) {
			return min(own, s.copied(id).Through)
		}
		return own
	})
}

func (s *state) copied(id string) tenant.Copied {
	t := s.tenants[id]
	if t == nil {
		return tenant.Copied{}
	} else if !t.Region.Current || s.Link == nil {
		return t.Region.Copied
	}
	share := &s.Link.Shares[ShareOf(id)]
	if own, isBehind := share.Behind[id]; isBehind {
		return own
	}
	return share.Copied
}

func (s *state) changeRegions(c RegionChange) error {
	switch {
	case c.Follow != nil:
		return s.follow(*c.Follow)
	case c.Unfollow != nil:
		s.unfollow(*c.Unfollow)
	case c.Promote != nil:
		return s.promote(*c.Promote)
	case c.Confirmed != nil:
		s.confirmDeletions(c.Confirmed)
	case c.Yield != nil:
		s.yield(c.Peer, c.Yield)
	case c.Recorded != nil:
		for id, reaches := range c.Recorded {
			s.editRegion(id, func(r *tenant.Region) { r.Handover = r.Handover.WithFormer(reaches) })
			s.measure(id)
		}
	case c.Retire != nil:
		s.retire(*c.Retire)
	case c.Edited != nil:
		for id, item := range c.Edited {
			if s.Tenants[id].Region.Followed {
				s.editRegion(id, func(r *tenant.Region) { r.Edits = r.Edits.With(s.sentAt, item) })
				s.measure(id)
			}
		}
	case s.Link == nil || s.Link.Cluster != c.Peer:
		return invalid("this cluster no longer follows that one")
	case c.Begin != nil:
		return s.beginRun(*c.Begin)
	case !s.isRunning(c.By):
		return invalid("%v", ErrOtherRun)
	case c.Mirror != nil:
		return s.mirror(*c.Mirror)
	case c.Advance != nil && 0 <= c.Advance.Share && c.Advance.Share < Shares:
		s.advance(*c.Advance)
	case c.Repeated != nil:
		for id, mark := range c.Repeated {
			if s.isCopy(id) || (c.By != nil && s.Tenants[id].Region.PromotedAt != 0) {
				s.editRegion(id, func(r *tenant.Region) { r.Repeated = mark })
			}
		}
	case c.Restart != "":
		s.editCopy(c.Restart, func(r *tenant.Region) {
			if r.Current, r.Copied = false, (tenant.Copied{}); c.Mended > r.Mended {
				r.Mended, r.Sum = c.Mended, 0
			}
		})
	case c.Filled != nil:
		s.endGaps(c)
	case c.Hindrance != nil && c.By != nil:
		link := *s.Link
		link.Hindrances[c.By.Share], s.Link = *c.Hindrance, &link
	case c.Yielded != nil:
		s.forgetYielded(c.Yielded)
	case c.Seen != 0:
		if link := *s.Link; link.UnseenUntil == c.Seen {
			link.UnseenUntil, s.Link = 0, &link
			s.dropIdleLink()
		}
	default:
		return invalid("the change is empty")
	}
	return nil
}

func (s *state) retire(c Retire) {
	s.editRegion(c.Tenant, func(r *tenant.Region) {
		if r.Retired = r.Retired.With(c.At, c.Reaches); s.tenants[c.Tenant].MarksRecords() {
			r.Handover = r.Handover.WithFormer(c.Reaches)
		}
	})
	s.measure(c.Tenant)
}

// editRegion spares the decoding of settings that setTenant does, since one change may concern every tenant.
func (s *state) editRegion(id string, edit func(*tenant.Region)) {
	if record, exists := s.Tenants[id]; exists {
		edit(&record.Region)
		t := *s.tenants[id]
		t.Region = record.Region
		s.Tenants[id], s.tenants[id] = record, &t
	}
}

// isCopy reports whether a tenant exists, and is being copied over the link.
func (s *state) isCopy(id string) bool {
	r := s.Tenants[id].Region
	return r.Standby && s.Link.Covers(id) && r.Peer == s.Link.Cluster
}

func (s *state) editCopy(id string, edit func(*tenant.Region)) {
	if s.isCopy(id) {
		s.editRegion(id, edit)
	}
}

func (s *state) follow(add Link) error {
	link := Link{Cluster: add.Cluster}
	if s.Link != nil {
		link = *s.Link
	}
	if link.Cluster != add.Cluster {
		return invalid("this cluster is linked to another one, at %s, and follows one at a time; end that with `tidemark follow --stop`", link.URL)
	}
	link.URL, link.Token, link.All = add.URL, add.Token, link.All || add.All
	link.Tenants = slices.Compact(slices.Sorted(slices.Values(slices.Concat(link.Tenants, add.Tenants))))
	if link.All {
		link.Tenants = nil
	}
	s.Link = &link
	return nil
}

// freeze keeps a tenant's progress in its own record.
func (s *state) freeze(id string) {
	copied := s.copied(id)
	s.editRegion(id, func(r *tenant.Region) { r.Current, r.Copied = false, copied })
}

// named returns the tenants that a command means by a name, which may be empty.
func (s *state) named(id string) []string {
	if id != "" {
		return []string{id}
	}
	return slices.Collect(maps.Keys(s.Tenants))
}

func (s *state) unfollow(id string) {
	for _, id := range s.named(id) {
		if s.isCopy(id) {
			s.freeze(id)
		}
	}
	if s.uncover(id); id == "" {
		s.Link = nil
	}
	s.dropIdleLink()
}

// uncover takes a name from the link, or with an empty one all.
func (s *state) uncover(id string) {
	if s.Link == nil {
		return
	}
	link := *s.Link
	link.All = link.All && id != ""
	link.Tenants = slices.DeleteFunc(slices.Clone(link.Tenants), func(other string) bool { return id == "" || other == id })
	s.Link = &link
}

func (s *state) dropIdleLink() {
	if s.Link == nil || s.Link.All || len(s.Link.Tenants) > 0 || s.Link.UnseenUntil != 0 || len(s.Link.Deleted) > 0 {
		return
	}
	for _, t := range s.tenants {
		if t.Region.PromotedAt != 0 && t.Region.Peer == s.Link.Cluster {
			return
		}
	}
	s.Link = nil
}

func (s *state) advance(c Advance) {
	link := *s.Link
	link.Shares[c.Share] = c.Progress
	s.Link = &link
	for _, id := range c.Joined {
		s.editCopy(id, func(r *tenant.Region) { r.Current = true })
	}
	for id, at := range c.LostAt {
		s.editCopy(id, func(r *tenant.Region) { r.LostAt = max(r.LostAt, at) })
	}
}

// refuseEditOfStandby returns an error for a change that would make a copy differ, or take the name of one.
func (s *state) refuseEditOfStandby(c Change) error {
	var id string
	switch {
	case c.Configure != nil:
		id = c.Configure.Tenant
	case c.Grant != nil:
		id = c.Grant.Tenant
	case c.GrantOwn != nil:
		id = c.GrantOwn.Tenant
	case c.PutGroup != nil:
		id = c.PutGroup.Tenant
	case c.PutPager != nil:
		id = c.PutPager.Tenant
	case s.Versions.Current.WritesV11():
	case c.DeleteGroups != nil:
		id = c.DeleteGroups.Tenant
	case c.DeletePager != "":
		id = c.DeletePager
	}
	if id != "" && s.isStandby(id) {
		return invalid("%v", tenant.StandbyError(id))
	}
	return nil
}
