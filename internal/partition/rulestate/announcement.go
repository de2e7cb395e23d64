package rulestate

import (
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate/rulestatepb"
)

// An Announcement is one of Tidemark's own alerts that has yet to be resolved. Such an alert is not a Page, because it
// must be sent even when no log works. This is only what a node needs to resolve it after all have restarted.
type Announcement struct {
	Tenant           string
	Labels, External model.Labels
	StartsAt         int64
	AboutOutage      bool
}

func (a Announcement) key() string { return a.Tenant + "\x00" + string(a.Labels) }

// Announce keeps an announcement, or forgets it.
type Announce struct {
	Announcement
	Over bool
}

func (a Announce) apply(s *State) bool {
	if a.Over {
		delete(s.announcements, a.key())
	} else {
		s.announcements[a.key()] = a.Announcement
	}
	return true
}

// Announcements returns all that are kept, in no order.
func (s *State) Announcements() []Announcement {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Collect(maps.Values(s.announcements))
}

func (a Announce) toProto() *rulestatepb.Op {
	return &rulestatepb.Op{Op: &rulestatepb.Op_Announce{Announce: &rulestatepb.Announce{Announcement: announcementToProto("", a.Announcement), Over: a.Over}}}
}

func announcementToProto(_ string, a Announcement) *rulestatepb.Announcement {
	return &rulestatepb.Announcement{Tenant: a.Tenant, Labels: a.Labels, External: a.External, StartsAt: a.StartsAt, AboutOutage: a.AboutOutage}
}

func (d *decoder) announcement(m *rulestatepb.Announcement) Announcement {
	return Announcement{
		Tenant: m.GetTenant(), Labels: d.labels(m.GetLabels()), External: d.labels(m.GetExternal()), StartsAt: m.GetStartsAt(), AboutOutage: m.GetAboutOutage(),
	}
}
