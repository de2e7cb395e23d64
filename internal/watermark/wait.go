package watermark

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/model"
)

// The reasons for which Tidemark cannot tell late senders from dead ones.
const (
	// ReasonSourceSilent says that nothing arrives from a whole source.
	ReasonSourceSilent = "source_silent"
	// ReasonLostWithNodes says that series fell silent just as several nodes, or a zone, were lost.
	ReasonLostWithNodes = "lost_with_nodes"
	// ReasonTokenExpired says that a sender is being turned away because its token has expired.
	ReasonTokenExpired = "token_expired"
)

// A Wait tells people of senders that are awaited although they may be dead.
type Wait struct {
	Reason string
	// Source is the source's name. It is empty if the senders may be any of the tenant's.
	Source string
	// Token is the ID and name of the token that has expired.
	Token string
	// Nodes are the addresses of the nodes that the senders were lost with, and Zones the zones that have no node left.
	Nodes, Zones []string
	// Since is when the wait began. For a source that keeps falling silent, that is its first cut.
	Since int64
	// Until is when the tenant's patience runs out, or zero while no timer runs. In Outlook.GivenUp, it is when the wait ended.
	Until int64
	// Trouble is the wait's part of Outlook.Troubles: which series it holds, and from when.
	Trouble Trouble

	// patientSince is Until less the patience, which a partition does not know.
	patientSince int64
	// sites, with ReasonRestored, is how many the tenant had, if some of them are back.
	sites int
}

// String says who is awaited, as in "source eu-1 is silent".
func (w Wait) String() string {
	nodes := strings.Join(w.Nodes, ", ")
	switch {
	case w.Reason == ReasonRestored && w.sites > 0:
		return fmt.Sprintf("not all of its %d sites have written since the tenant was restored", w.sites)
	case w.Reason == ReasonRestored:
		return "no sender has written since the tenant was restored"
	case w.Reason == ReasonTokenExpired:
		return fmt.Sprintf("a sender of source %s is turned away because its token %s has expired", w.Source, w.Token)
	case w.Reason == ReasonLostWithNodes && len(w.Zones) > 0:
		return fmt.Sprintf("some series fell silent as zone %s was lost (%s)", strings.Join(w.Zones, ", "), nodes)
	case w.Reason == ReasonLostWithNodes && nodes == "":
		return "some series fell silent as the load balancer was lost"
	case w.Reason == ReasonLostWithNodes:
		return fmt.Sprintf("some series fell silent as nodes were lost (%s)", nodes)
	case w.Reason == ReasonSourceBack && w.Source == "":
		return "all of the tenant's senders keep falling silent"
	case w.Reason == ReasonSourceBack:
		return fmt.Sprintf("source %s keeps falling silent", w.Source)
	case w.Source == "":
		return "all of the tenant's senders are silent"
	case nodes != "":
		return fmt.Sprintf("source %s is silent, and the only node that it writes to is away (%s)", w.Source, nodes)
	}
	return fmt.Sprintf("source %s is silent", w.Source)
}

func (w Wait) compareCause(other Wait) int {
	return cmp.Or(cmp.Compare(w.Reason, other.Reason), cmp.Compare(w.Source, other.Source), cmp.Compare(w.Token, other.Token))
}

// mergeWaits lists each cause once, since all of a tenant's partitions may know it. It changes nothing in place.
func mergeWaits(known, more []Wait) []Wait {
	if len(more) == 0 {
		return known
	}
	known = append(make([]Wait, 0, max(len(known), len(more))), known...)
	for _, w := range more {
		i, found := slices.BinarySearchFunc(known, w, Wait.compareCause)
		if !found {
			known = slices.Insert(known, i, w)
			continue
		}
		k := &known[i]
		k.Nodes, k.Zones = sortedUnion(k.Nodes, w.Nodes), sortedUnion(k.Zones, w.Zones)
		k.Since, k.Until = min(k.Since, w.Since), max(k.Until, w.Until)
		k.patientSince = max(k.patientSince, w.patientSince)
		k.Trouble.Span = Span{From: min(k.Trouble.From, w.Trouble.From), To: max(k.Trouble.To, w.Trouble.To)}
	}
	return known
}

func sortedUnion(a, b []string) []string {
	isSet := true
	for i := 1; i < len(a); i++ {
		isSet = isSet && a[i-1] < a[i]
	}
	if isSet && (len(b) == 0 || slices.Equal(a, b)) {
		return a
	}
	all := slices.Concat(a, b)
	slices.Sort(all)
	return slices.Compact(all)
}

// WithPatience completes the waits of an outlook that has been merged from all of a tenant's partitions.
func (o Outlook) WithPatience(patience int64) Outlook {
	o.Waits, o.GivenUp = withoutSites(withoutWhole(o.Waits)), withoutSites(withoutWhole(o.GivenUp))
	for i, w := range o.Waits {
		if w.patientSince != 0 {
			o.Waits[i].Until = w.patientSince + patience
		}
	}
	return o
}

// withoutWhole returns a copy that leaves out the tenant's silence as a whole, if that of named sources explains it.
func withoutWhole(waits []Wait) []Wait {
	return slices.DeleteFunc(slices.Clone(waits), func(w Wait) bool {
		explains := func(named Wait) bool { return named.Reason == w.Reason && named.Source != "" }
		return w.Source == "" && slices.ContainsFunc(waits, explains)
	})
}

// withoutSites returns a copy that leaves out the sites which fell silent with a common source that stands for them.
func withoutSites(waits []Wait) []Wait {
	return slices.DeleteFunc(slices.Clone(waits), func(w Wait) bool {
		name := model.CommonSource(w.Source)
		return name != w.Source && slices.ContainsFunc(waits, func(common Wait) bool {
			return common.Source == name && common.Token == w.Token && common.Since < w.Since+Recent &&
				common.Trouble.Via == model.WithSites(w.Trouble.Via)
		})
	})
}

// waitsOf describes the open doubts that match.
func (s *State) waitsOf(t *team, matches func(*doubt) bool) (waits []Wait) {
	for _, d := range t.doubts {
		if !d.closed && matches(d) {
			waits = append(waits, s.waitOf(d, t.Terms))
		}
	}
	if len(waits) <= 1 {
		return waits
	}
	slices.SortStableFunc(waits, Wait.compareCause)
	return mergeWaits(nil, waits)
}

func (s *State) waitOf(d *doubt, t Terms) Wait {
	w := Wait{Reason: ReasonSourceSilent, Since: d.since(), Trouble: d.trouble(t, s.Clock())}
	c := d.source
	if c == nil {
		w.Reason = ReasonLostWithNodes
		w.Nodes, w.Zones = s.describeCutoff(d.lost)
		return w
	}
	if w.Source, w.Token = c.name, c.token; c.token != "" {
		w.Reason = ReasonTokenExpired
	}
	if in := s.awayAt(c.onlyNode()); in != nil {
		w.Nodes = []string{in.Name}
	}
	if !s.isBlocked(c) {
		w.patientSince = s.now - d.waited
	}
	return w
}
