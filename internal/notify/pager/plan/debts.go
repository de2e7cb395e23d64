package plan

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// A page that is owed is written in the record of its group. An edit of the routes can put its alert in other groups,
// and the debt then follows it there.

// A place is a group and one of its integrations, with the key of their record.
type place struct {
	group       *Group
	integration *amconfig.Integration
	key         uint64
}

// newRecord returns one that is not told of the alerts that had ended before its route or receiver was made.
func (w *planning) newRecord(p place) *pagerstate.Record {
	return &pagerstate.Record{Key: p.key, Receiver: p.group.Route.Receiver.Name, Integration: p.integration.Name, FlushedAt: w.planner.configuredAt}
}

// debtsOf returns the alerts for which a record's integration is owed a page.
func debtsOf(r *pagerstate.Record) []uint64 {
	debts := slices.Clone(r.Failure.GetUntold())
	for _, l := range r.LeftOut {
		if l.Owed {
			debts = append(debts, l.Alert)
		}
	}
	return debts
}

// placesOfDebts returns where each alert is routed now for which some page is owed.
func (w *planning) placesOfDebts() map[uint64][]place {
	places := map[uint64][]place{}
	for _, r := range w.state.Records {
		for _, id := range debtsOf(r) {
			places[id] = nil
		}
	}
	for _, g := range w.Groups {
		for _, a := range g.Alerts {
			if _, owed := places[a.id]; owed {
				for in, key := range g.recordKeys {
					places[a.id] = append(places[a.id], place{g, in, key})
				}
			}
		}
	}
	return places
}

// heirs returns those of an alert's places to which a record's debt must move. They are those of the same integration,
// or if the alert no longer reaches that, the new ones.
func (w *planning) heirs(r *pagerstate.Record, places []place) []place {
	var same, fresh []place
	for _, p := range places {
		switch {
		case p.key == r.Key:
			return nil
		case p.group.Route.Receiver.Name == r.Receiver && p.integration.Name == r.Integration:
			same = append(same, p)
		case w.records[p.key] == nil:
			fresh = append(fresh, p)
		}
	}
	if same != nil {
		return same
	}
	return fresh
}

// moveDebts has the debts follow their alerts. It returns the records concerned, which the rest of the plan must leave alone.
// A debt stays where it is while one of those has a notification under way, whose outcome will replace the record.
func (w *planning) moveDebts(ctx context.Context) (concerned map[uint64]bool) {
	places := w.placesOfDebts()
	concerned, moving := map[uint64]bool{}, map[uint64]bool{}
	gained := map[place]map[uint64]bool{}
	var relieved []*pagerstate.Record
	for _, r := range w.state.Records {
		moves, waits := map[place][]uint64{}, w.busy(r.Key)
		gone := map[uint64]bool{}
		for _, id := range debtsOf(r) {
			for _, p := range w.heirs(r, places[id]) {
				moves[p], waits = append(moves[p], id), waits || w.busy(p.key)
				concerned[r.Key], moving[id], gone[id] = true, true, true
			}
		}
		if len(moves) == 0 || waits || ctx.Err() != nil {
			continue
		}
		for p, ids := range moves {
			if gained[p] == nil {
				gained[p], concerned[p.key] = map[uint64]bool{}, true
			}
			for _, id := range ids {
				gained[p][id] = true
			}
		}
		relieved = append(relieved, withoutDebts(r, gone))
	}
	w.storeMoves(gained, relieved)
	for _, a := range w.Alerts {
		if moving[a.id] {
			w.needed[a] = true
		}
	}
	return concerned
}

// storeMoves puts the records that gain debts first, since a long change is cut short.
func (w *planning) storeMoves(gained map[place]map[uint64]bool, relieved []*pagerstate.Record) {
	for _, p := range slices.SortedFunc(maps.Keys(gained), func(a, b place) int { return cmp.Compare(a.key, b.key) }) {
		stored := cmp.Or(w.records[p.key], w.newRecord(p))
		r := stored
		if i := slices.IndexFunc(relieved, func(r *pagerstate.Record) bool { return r.Key == p.key }); i >= 0 {
			r = relieved[i]
			relieved = slices.Delete(relieved, i, i+1)
		}
		r = withoutDebts(r, gained[p])
		r.Revision = stored.Revision + 1
		for _, id := range slices.Sorted(maps.Keys(gained[p])) {
			r.LeftOut = append(r.LeftOut, &pagerstate.LeftOut{Alert: id, From: w.now, Owed: true})
		}
		w.change.Records = append(w.change.Records, r)
	}
	w.change.Records = append(w.change.Records, relieved...)
}

// withoutDebts returns the next revision of a record, which owes nothing for some alerts.
func withoutDebts(r *pagerstate.Record, alerts map[uint64]bool) *pagerstate.Record {
	r = proto.CloneOf(r)
	r.Revision++
	r.LeftOut = slices.DeleteFunc(r.LeftOut, func(l *pagerstate.LeftOut) bool { return alerts[l.Alert] })
	if r.Failure != nil {
		r.Failure.Untold = slices.DeleteFunc(r.Failure.Untold, func(id uint64) bool { return alerts[id] })
	}
	return r
}
