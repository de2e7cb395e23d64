package watermark

import (
	"cmp"

	"github.com/harborlight/tidemark/internal/tenant"
)

// ReasonRestored says that a tenant has been restored, and its senders, or some of its sites, have not written since. No partition knows of
// this wait. Whoever reads an outlook for rules adds it, from the catalog.
const ReasonRestored = "restored"

// RestoredWait returns the wait for a restored tenant's senders, if that lasts at a time. Its reason is ReasonSourceBack
// once they have written.
func RestoredWait(t *tenant.Tenant, now int64) (_ Wait, lasts bool) {
	until, areBack := t.AwaitedUntil()
	if now >= until {
		return Wait{}, false
	}
	since := t.Awaiting.Since
	// Every series lacks the time since the backup, so only those that are still silent are awaited.
	silent := Trouble{Span: Span{From: since, To: until}, NoHoles: true, Stuck: true, Strangers: true}
	if t.Awaiting.Promoted {
		// Its rules have the windows since the copy ended before them, whose points the senders may still bring.
		silent.From, silent.NoHoles = max(t.Awaiting.MissingFrom, 1), false
	}
	w := Wait{Reason: ReasonRestored, Since: since, Until: until, Trouble: silent}
	if areBack && !t.Awaiting.LacksSites() {
		w.Reason = ReasonSourceBack
	} else if areBack {
		w.sites = t.Awaiting.Source.Sites
	}
	return w, true
}

// Sites counts the senders of several hosts that a tenant has, without those that have been given up, and says when the latest was first
// heard. It leaves out the addresses that they write to, so that another cluster comes to the same count.
func (s *State) Sites(tenant string) (count int, latest int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if t := s.teams[tenant]; t != nil {
		return s.sitesOf(t)
	}
	return 0, 0
}

// SeveralSites returns that count for each tenant that has more than one.
func (s *State) SeveralSites() map[string]int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	counts := map[string]int{}
	for id, t := range s.teams {
		if len(t.sources) > 2 { // The first stands for all.
			if count, _ := s.sitesOf(t); count > 1 {
				counts[id] = count
			}
		}
	}
	return counts
}

func (s *State) sitesOf(t *team) (count int, latest int64) {
	first, hasSites := map[string]int64{}, map[string]bool{}
	for _, c := range t.sources {
		if c.isSite() {
			hasSites[c.common()] = true
		}
	}
	for _, c := range t.sources {
		if c.name == "" || c.token != "" || !c.hasSeveralHosts() || (c.isOverdue(s.Clock()) && len(c.doubts) == 0) {
			continue
		}
		name := c.name
		switch {
		case c.isSite():
			name = c.name[c.commonLength:]
		case hasSites[c.name] || (c.isNode() && len(hasSites) > 0):
			continue
		case c.isNode():
			name = "" // One sender may write to all of them.
		}
		first[name] = min(cmp.Or(first[name], c.first), c.first)
	}
	for _, at := range first {
		latest = max(latest, at)
	}
	return len(first), latest
}

// AwaitingRestored returns the outlook with that wait.
func (o Outlook) AwaitingRestored(t *tenant.Tenant) Outlook {
	// A release takes effect at once, though the partition's clock is a little behind.
	w, lasts := RestoredWait(t, max(o.Limit+o.Lateness, t.Awaiting.Released))
	if !lasts || o.Limit < w.Trouble.From {
		return o
	}
	awaited := Outlook{Tenant: w.Trouble.From - 1, Unseen: o.Limit, Limit: o.Limit, Troubles: []Trouble{w.Trouble}}
	if w.Reason == ReasonRestored {
		awaited.Waits = []Wait{w}
	}
	if _, areBack := t.AwaitedUntil(); !areBack {
		awaited.Unseen = awaited.Tenant
	}
	merged := o.Merge(awaited)
	merged.Written = o.Written
	return merged
}
