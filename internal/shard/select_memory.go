package shard

import (
	"context"
	"slices"

	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// Reading the record of a series that the index has found takes a few cache misses. For a million series in one partition that
// is a quarter of a panel's time, so it is done in pieces, on several cores.

const (
	// seriesPerPiece take about a third of a millisecond.
	seriesPerPiece = 8 * seriesPerLock
	// leastSpreadPieces are worth waking other cores for.
	leastSpreadPieces = 8
)

// A piece is some neighbours among the series that the index has found in a shard.
type piece struct {
	from, to int // places of docsOf
	// found has room for all, and gets those that have lived in the span.
	found []incarnation
	// forgotten are positions in found.
	forgotten []int
	tenant    uint32
	hasHalves bool
}

// collectMemory adds a shard's series that are in memory. It reports whether those that are not forgotten are in order of key.
func (f *finder) collectMemory(ctx context.Context, part int, withinLimit func() bool) (inOrder bool, _ error) {
	all := len(f.docsOf(part))
	// There is room for all unless more match than the limit allows. Then each piece must be counted before the next is read.
	if f.sel.Spread != nil && all >= leastSpreadPieces*seriesPerPiece && all <= cap(f.incarnations)-len(f.incarnations) {
		return f.kept != nil, f.collectSpread(ctx, part, all)
	}
	for from := 0; from < all; from += seriesPerLock {
		p := piece{from: from, to: min(from+seriesPerLock, all)}
		f.incarnations = slices.Grow(f.incarnations, p.to-p.from)
		p.found = f.incarnations[len(f.incarnations):]
		if err := f.fillPiece(ctx, part, &p, &f.searchBuffers); err != nil {
			return false, err
		}
		if f.addPiece(part, &p); !withinLimit() {
			return false, ErrTooManySeries
		}
	}
	return f.kept != nil, nil
}

func (f *finder) collectSpread(ctx context.Context, part, all int) error {
	room := f.incarnations[len(f.incarnations):][:all]
	var pieces []piece
	for from := 0; from < all; from += seriesPerPiece {
		pieces = append(pieces, piece{from: from, to: min(from+seriesPerPiece, all), found: room[from:from]})
	}
	err := f.sel.Spread(ctx, len(pieces), func(ctx context.Context, i int) error {
		p := pieces[i] // Neighbours share a cache line.
		err := f.fillPiece(ctx, part, &p, new(searchBuffers))
		pieces[i] = p
		return err
	})
	for i := 0; i < len(pieces) && err == nil; i++ {
		f.addPiece(part, &pieces[i])
		err = ctx.Err()
	}
	return err
}

// fillPiece may run beside that of another piece.
func (f *finder) fillPiece(ctx context.Context, part int, p *piece, b *searchBuffers) error {
	docs := f.docsOf(part)
	var groups []uint32
	if f.kept != nil {
		_, _, groups = f.kept.Of(f.shards[part].partition)
	}
	return f.searchPlaces(ctx, part, p.from, p.to, b, func(n int, slot uint32, rec *seriestable.Record) bool {
		if f.sel.wantsInMemory != nil && !f.sel.wantsInMemory(rec.ID) {
			return true
		}
		if rec.Forgotten() {
			p.forgotten = append(p.forgotten, len(p.found))
		}
		p.found = p.found[:len(p.found)+1]
		l := &p.found[len(p.found)-1]
		*l = incarnation{
			id: rec.ID, key: rec.Key, lifetime: rec.Lifetime, at: int(docs[n]), slot: slot, inMemory: true, part: int32(part), earlier: -1,
		}
		if groups != nil {
			l.group = groups[n]
		}
		p.tenant, p.hasHalves = rec.Tenant, p.hasHalves || rec.ID.IsHalf()
		return true
	})
}

// addPiece takes the next piece, whose room lies beyond the end of f.incarnations.
func (f *finder) addPiece(part int, p *piece) {
	if len(p.found) == 0 {
		return
	}
	first := len(f.incarnations)
	f.incarnations = f.incarnations[:first+len(p.found)]
	if &f.incarnations[first] != &p.found[0] {
		copy(f.incarnations[first:], p.found)
	}
	f.shards[part].tenant, f.hasHalves = p.tenant, f.hasHalves || p.hasHalves
	forgotten := p.forgotten
	for i := range p.found {
		if len(forgotten) > 0 && forgotten[0] == i {
			f.link(int32(first + i))
			forgotten = forgotten[1:]
		} else {
			f.series = append(f.series, int32(first+i))
		}
	}
}
