package shard

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/tally"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// This file keeps the evidence about each series' sender, by which a watermark tells late data from missing data.

// Origin says how and when a batch arrived.
type Origin struct {
	Via uint32 // stands for the intake; 0 is none
	At  int64  // the partition's clock, in milliseconds
	// Sender counts only for points that came through an intake.
	Sender model.SenderTag
	// Lasting says that the log has reached cluster version 3, which changes what a series remembers of a write.
	Lasting bool
	// Sites says that it has reached version 10, from which on Via may be a site.
	Sites bool
	// Passed is the tenant's watermark as a live sender's batch arrived. It may be 0 if no point is behind that.
	Passed int64
	// Ended, unless it is nil, counts the series that were running through Via, and that the batch ends with a stale marker.
	Ended *int
}

// noteOn updates what a series' record says of its sender, given a write with points from minT to maxT.
func (from *Origin) noteOn(rec *seriestable.Trail, s *model.Series, minT, maxT int64) {
	at := seconds(from.At)
	switch {
	case minT > maxT: // It has no points.
		rec.Note(from.Via, at)
	case from.Via != 0:
		rec.NoteSender(from.Sender)
		rec.NoteLag(at, int64(at)-minT/1000)
		if from.Sites {
			rec.NoteAmongSites(from.Via, at)
		} else {
			rec.Note(from.Via, at)
		}
		if from.Lasting && endsStale(s, maxT) {
			rec.Via = seriestable.Ended
		}
	case from.Lasting && from.Sender.IsBackfill() && rec.Via != 0:
		// History says nothing of where a live series' sender is, or how far it has got.
	default:
		rec.NoteLag(at, 0) // Only a live sender can be catching up.
		rec.Note(0, at)
	}
}

// countEnded must come before the write's noteOn.
func (from *Origin) countEnded(rec *seriestable.Trail) {
	if from.Ended != nil && rec.Running() && model.SameSource(rec.Via, from.Via) {
		*from.Ended++
	}
}

// endsStale reports whether a series' newest point, whose time is given, is a stale marker.
func endsStale(s *model.Series, newest int64) bool {
	if n := len(s.Histograms); n > 0 && tally.IsStale(s.Histograms[n-1].Data) {
		return s.Histograms[n-1].T == newest
	}
	n := len(s.Points)
	return n > 0 && value.IsStaleNaN(s.Points[n-1].V) && s.Points[n-1].T == newest
}

// A SeriesCount is a number of series, and how many of them seem to have a sender that knows no other intake.
// Oldest is the start of the second in which the one that has been silent longest was last written.
type SeriesCount = struct {
	All, Sticky int
	Oldest      int64
}

// CountSeries counts, by tenant, the known series last written through via in the second of since or later.
// If via is 0, any intake will do.
func (sh *Shard) CountSeries(via uint32, since int64) map[string]SeriesCount {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	tallies := make([]seriestable.Tally, len(sh.tenantsByNumber))
	limit := seconds(since)
	for rec, n := range sh.table.Trails() {
		if !rec.Forgotten() {
			tallies[rec.Tenant].AddRun(rec, n, rec.Running() && (rec.Via == via || via == 0) && rec.At >= limit)
		}
	}
	census := map[string]SeriesCount{}
	for number, tally := range tallies {
		if tally.Through > 0 {
			census[sh.tenantsByNumber[number].name] = SeriesCount{All: tally.Through, Sticky: tally.Sticky(), Oldest: int64(tally.Oldest) * 1000}
		}
	}
	return census
}

// LastWritten returns the start of the second in which a known series was last written.
func (sh *Shard) LastWritten(tenant string, id model.SeriesID) (at int64, known bool) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	t := sh.tenants[tenant]
	if t == nil {
		return 0, false
	}
	slot, known := sh.table.Find(t.number, id, 0)
	if !known {
		return 0, false
	}
	return int64(sh.table.Get(slot).At) * 1000, true
}

// WrittenSeries are a tenant's series that were last written from From to To. Unless Via is zero, it has only those
// that keep to that source. With model.AnySource it has those that may roam, and with model.SeveralSources the shared deltas.
// With model.WithSites it has all that last came from a source or its sites, even if they roam.
type WrittenSeries = struct {
	Tenant   string
	Via      uint32
	From, To int64
}

// CountRunning counts the series of each selection that have not ended. It reads the shard's rows once.
func (sh *Shard) CountRunning(selections []WrittenSeries) []int {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	// A tenant's selections are sorted by source, so those of every source come first.
	byTenant := make([][]int, len(sh.tenantsByNumber))
	for i, s := range selections {
		if t := sh.tenants[s.Tenant]; t != nil {
			byTenant[t.number] = append(byTenant[t.number], i)
		}
	}
	// Most rows have been written since all of their tenant's selections ended.
	latest := make([]uint32, len(byTenant))
	for number, own := range byTenant {
		slices.SortFunc(own, func(a, b int) int { return cmp.Compare(selections[a].Via, selections[b].Via) })
		for _, i := range own {
			latest[number] = max(latest[number], seconds(selections[i].To))
		}
	}
	tallies, wholes := make([]seriestable.Tally, len(selections)), make([]seriestable.Tally, len(byTenant))
	count := func(rec *seriestable.Trail, n int, own []int, via uint32) {
		first, _ := slices.BinarySearchFunc(own, via, func(i int, via uint32) int { return cmp.Compare(selections[i].Via, via) })
		for _, i := range own[first:] {
			if s := &selections[i]; s.Via != via {
				return
			} else if rec.At >= seconds(s.From) && rec.At <= seconds(s.To) {
				tallies[i].AddRun(rec, n, true)
			}
		}
	}
	for rec, n := range sh.table.Trails() {
		own := byTenant[rec.Tenant]
		if len(own) == 0 || rec.Forgotten() {
			continue
		}
		if wholes[rec.Tenant].AddRun(rec, n, false); rec.At <= latest[rec.Tenant] && rec.Running() {
			count(rec, n, own, 0)
			count(rec, n, own, max(rec.Via&^model.SourceMayDrop, 1))
			count(rec, n, own, model.WithSites(rec.Via))
			if rec.MayRoam() {
				count(rec, n, own, model.AnySource)
			}
			if rec.Shared() {
				count(rec, n, own, model.SeveralSources)
			}
		}
	}
	running := make([]int, len(selections))
	for number, own := range byTenant {
		for _, i := range own {
			switch selections[i].Via {
			case 0, model.AnySource, model.SeveralSources, model.WithSites(selections[i].Via):
				running[i] = tallies[i].Through
			default:
				running[i] = tallies[i].StickyAmong(&wholes[number])
			}
		}
	}
	return running
}

// TenantsOf returns, in order, the tenants with a running series that keeps to a source.
func (sh *Shard) TenantsOf(source uint32) (tenants []string) {
	sh.mu.RLock()
	all := codec.ConvertMap(sh.tenants, func(name string, _ *tenant) WrittenSeries {
		return WrittenSeries{Tenant: name, Via: source, To: math.MaxInt64}
	})
	sh.mu.RUnlock()
	for i, running := range sh.CountRunning(all) {
		if running > 0 {
			tenants = append(tenants, all[i].Tenant)
		}
	}
	return tenants
}
