package plan

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// A recovery can take from a partition both a page and the points from which its rule would find it again. Nobody would then
// resolve it, so the pager does, once that partition's rules have caught up and have not told it of the alert.

// A Recollection is what a partition that was recovered knows of a tenant's pages.
type Recollection struct {
	// RecoveredAt is 0 if there was no recovery, or the rules have yet to get past it.
	RecoveredAt int64 `json:"recovered_at,omitempty"`
	// Starts has the start of each of its pages, by ID.
	Starts map[uint64]int64 `json:"starts,omitempty"`
	// Undecided are the names of the alerts of which it may yet tell the pager.
	Undecided []string `json:"undecided,omitempty"`
}

func (r Recollection) hasForgotten(a *pagerstate.Alert, s *pagerstate.Spell) bool {
	return s.StartsAt < r.RecoveredAt && r.Starts[s.Page] != s.StartsAt &&
		!slices.Contains(r.Undecided, string(model.Labels(a.Labels).Get(labels.AlertName)))
}

// Forgotten returns the resolutions of the alerts that only forgotten spells keep firing. recollect asks a partition about the
// spells that began at some time or later. The state is read again after that, so that it has all that the partition had sent.
func Forgotten(
	read func() *pagerstate.Tenant, now int64, recollect func(p model.Partition, since int64) Recollection,
) (resolutions []*pagerstate.Alert) {
	earliest := map[uint32]int64{}
	for _, a := range read().GetAlerts() {
		for _, s := range unresolvedSpells(a, now) {
			if at, ok := earliest[s.Partition]; !ok || s.StartsAt < at {
				earliest[s.Partition] = s.StartsAt
			}
		}
	}
	known := map[uint32]Recollection{}
	for _, p := range slices.Sorted(maps.Keys(earliest)) {
		known[p] = recollect(model.Partition(p), earliest[p])
	}
	for _, a := range read().GetAlerts() {
		spells := unresolvedSpells(a, now)
		if len(spells) == 0 || slices.ContainsFunc(spells, func(s *pagerstate.Spell) bool { return !known[s.Partition].hasForgotten(a, s) }) {
			continue
		}
		last := proto.CloneOf(spells[len(spells)-1])
		if last.EndsAt == 0 {
			last.EndsAt = min(known[last.Partition].RecoveredAt, now)
		}
		resolutions = append(resolutions, &pagerstate.Alert{
			Labels: a.Labels, Annotations: a.Annotations, GeneratorUrl: a.GeneratorUrl,
			StartsAt: a.StartsAt, EndsAt: last.EndsAt, Final: true, Spells: []*pagerstate.Spell{last},
		})
	}
	return resolutions
}

// unresolvedSpells returns those for which an alert fires. A late one is left firing after its end.
func unresolvedSpells(a *pagerstate.Alert, now int64) (spells []*pagerstate.Spell) {
	for _, s := range a.Spells {
		if pagerstate.Until(a) > now && !s.Resolved && s.ReceivedAt != 0 && (s.EndsAt == 0 || s.ReceivedAt >= a.ReceivedAt) {
			spells = append(spells, s)
		}
	}
	return spells
}
