package historyapi

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
)

// lookBack is how far before a range the alerts' states are read.
const lookBack = time.Hour + time.Minute

// A moment is one window of one alert, which is known by the hash of its labels.
type moment struct {
	alert uint64
	at    int64
}

// A stateReader finds the changes of state in a search's range.
type stateReader struct {
	search
	// activeSince has the first point of each spell in ALERTS_FOR_STATE, whose value is the second at which the spell began.
	activeSince map[moment]int64
	events      []Event
}

func (s search) readFrom() int64 { return s.start - lookBack.Milliseconds() }

func (cfg Config) transitions(ctx context.Context, s search) ([]Event, query.Coverage, error) {
	read := func(metric string, use func(context.Context, []storage.Series, func(int64) error) error) (query.Coverage, error) {
		alerts := query.Selection{MinT: s.readFrom(), MaxT: s.end}
		alerts.Matchers = []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricName, metric)}
		if s.alertname != "" {
			alerts.Matchers = append(alerts.Matchers, labels.MustNewMatcher(labels.MatchEqual, labels.AlertName, s.alertname))
		}
		return cfg.Engine.Points(ctx, s.tenant, []query.Selection{alerts}, query.Options{HoldMemory: metric == "ALERTS", Raw: true},
			func(ctx context.Context, selected [][]storage.Series, grow func(int64) error) error {
				return use(ctx, selected[0], grow)
			})
	}
	r := stateReader{search: s, activeSince: map[moment]int64{}}
	ofSpells, err := read("ALERTS_FOR_STATE", r.addSpells)
	if err != nil {
		return nil, ofSpells, err
	}
	coverage, err := read("ALERTS", r.addStates)
	coverage.Complete = coverage.Complete && ofSpells.Complete
	return r.events, coverage, err
}

func alertOf(series storage.Series) labels.Labels {
	return labels.NewBuilder(series.Labels()).Del(model.MetricName, "alertstate").Labels()
}

func (r *stateReader) addSpells(ctx context.Context, all []storage.Series, grow func(int64) error) error {
	const bytesPerSpell = 64
	var it chunkenc.Iterator
	for _, series := range all {
		alert, before, last := alertOf(series).Hash(), len(r.activeSince), 0.0
		for it = series.Iterator(it); it.Next() == chunkenc.ValFloat; {
			if at, v := it.At(); v != last && !value.IsStaleNaN(v) {
				r.activeSince[moment{alert, at}], last = int64(v)*1000, v
			}
		}
		if err := cmp.Or(it.Err(), grow(int64(len(r.activeSince)-before)*bytesPerSpell), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// addStates finds where each series of ALERTS begins, and where a stale marker ends it. A spell may lack that marker, as
// when Prometheus stopped in it, so a series also begins again with each spell.
func (r *stateReader) addStates(ctx context.Context, all []storage.Series, grow func(int64) error) error {
	const bytesPerEvent = 256
	ends := map[string]string{"pending": "cleared", "firing": "resolved"}
	var it chunkenc.Iterator
	for _, series := range all {
		state, alert := series.Labels().Get("alertstate"), alertOf(series)
		named, hash, before := []map[string]string{alert.Map()}, alert.Hash(), len(r.events)
		lastKind, lastAt := "", int64(0)
		for it = series.Iterator(it); ends[state] != "" && it.Next() == chunkenc.ValFloat; {
			at, v := it.At()
			kind := state
			if value.IsStaleNaN(v) {
				kind = ends[state]
			}
			beginsAgain := kind == state && r.activeSince[moment{hash, at}] > lastAt
			if (kind != lastKind || beginsAgain) && at >= r.start {
				r.events = append(r.events, Event{Time: time.UnixMilli(at).UTC(), Type: kind, Alerts: named})
			}
			lastKind, lastAt = kind, at
		}
		added := (len(r.events) - before) * (bytesPerEvent + 2*int(alert.ByteSize()))
		if err := cmp.Or(it.Err(), grow(int64(added)), ctx.Err()); err != nil {
			return err
		}
	}
	r.dropSeemingChanges()
	return nil
}

// dropSeemingChanges deletes the end of a pending series whose alert has begun to fire. It also deletes the first point of
// a spell that began before all that was read, as in a group whose interval is over lookBack.
func (r *stateReader) dropSeemingChanges() {
	momentOf := func(e Event) moment { return moment{labels.FromMap(e.Alerts[0]).Hash(), e.Time.UnixMilli()} }
	fired, cleared := map[moment]bool{}, map[moment]bool{}
	for _, e := range r.events {
		switch e.Type {
		case "firing":
			fired[momentOf(e)] = true
		case "cleared":
			cleared[momentOf(e)] = true
		}
	}
	r.events = slices.DeleteFunc(r.events, func(e Event) bool {
		m := momentOf(e)
		if e.Type == "cleared" {
			return fired[m]
		}
		since, known := r.activeSince[m]
		return known && since < r.readFrom() && !cleared[m]
	})
}
