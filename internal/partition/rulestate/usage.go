package rulestate

import "github.com/prometheus/common/model"

// These stand for the structs and map entries that hold an alert with its page, a resolved page, and a recorded series.
const (
	alertOverhead  = 400
	pageOverhead   = 160
	outputOverhead = 48
)

// Bytes estimates the memory of an alert in a rule state, where its labels are also its key.
func (a Alert) Bytes() int { return alertOverhead + 2*len(a.Labels) + len(a.Annotations) }

// OutputBytes estimates the memory of a recorded series in a rule state, given the length of its labels.
func OutputBytes(labelBytes int) int { return outputOverhead + labelBytes }

// Bytes estimates the memory of a rule's alerts and recorded series.
func (r Rule) Bytes() (n int) {
	for _, a := range r.Alerts {
		n += a.Bytes()
	}
	for _, t := range r.Early {
		n += t.Bytes()
	}
	for key := range r.Outputs {
		n += OutputBytes(len(key))
	}
	return n
}

// A Usage is the memory that one tenant takes in a rule state.
type Usage struct {
	// Total counts its rules and its resolved pages.
	Total int
	// Resolved is the share of the resolved pages, by the name of their alert. They wait until Alertmanager has taken them.
	Resolved map[string]int
}

// Usage adds up a tenant's state, in time proportional to its size.
func (s *State) Usage(tenant string) Usage {
	u := Usage{Resolved: map[string]int{}}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, g := range s.groups {
		if g.Tenant == tenant {
			for _, r := range g.Rules {
				u.Total += r.Bytes()
			}
		}
	}
	for _, p := range s.outbox.pages[tenant] {
		if p.EndsAt != 0 {
			size := p.Bytes()
			u.Total += size
			u.Resolved[string(p.Labels.Get(model.AlertNameLabel))] += size
		}
	}
	return u
}

// Bytes estimates the memory of a resolved page.
func (p *Page) Bytes() int { return pageOverhead + len(p.Labels) + len(p.Annotations) }

// AddUsage adds each tenant's Usage.Total to a map, in time proportional to the size of the state.
func (s *State) AddUsage(byTenant map[string]int) {
	// Groups are immutable, so they can be measured without holding up the log.
	for _, g := range s.Groups() {
		for _, r := range g.Rules {
			byTenant[g.Tenant] += r.Bytes()
		}
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for tenant, pages := range s.outbox.pages {
		for _, p := range pages {
			if p.EndsAt != 0 {
				byTenant[tenant] += p.Bytes()
			}
		}
	}
}
