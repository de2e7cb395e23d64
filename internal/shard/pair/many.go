package pair

import (
	"cmp"
	"slices"
	"sort"
)

// If the replica label is the name of a pod, each restart adds a half, and a tenant may send thousands. Comparing each
// with each would be quadratic. So a point is compared with a few halves, which are picked by the points around it, and
// not by their places in a list, because the list depends on the range that is read.

// mostCompared is how many halves are picked on one side of a point.
const mostCompared = 16

// A place is where a point is among the halves.
type place struct {
	t        int64
	half, at int
}

// inOrder returns the places of all points by time, and the more preferred first.
func inOrder(halves []Series) []place {
	var places []place
	for n, half := range halves {
		for i, p := range half.Points {
			places = append(places, place{t: p.T, half: n, at: i})
		}
	}
	slices.SortFunc(places, func(a, b place) int { return cmp.Or(cmp.Compare(a.t, b.t), cmp.Compare(a.half, b.half)) })
	return places
}

// anyBetween reports whether one of some places, which are in order, is after one time and before another.
func anyBetween(places []place, after, before int64) bool {
	i := sort.Search(len(places), func(i int) bool { return places[i].t > after })
	return i < len(places) && places[i].t < before
}

// spells divides the points of all halves, in order, into stretches that are from one half.
type spells struct {
	// halves has the half of each spell. With no more than two halves it only lists them, and starts is empty.
	halves []int
	starts []int64
}

func (s *spells) reset(halves []Series) {
	s.halves, s.starts = s.halves[:0], nil
	if len(halves) <= 2 {
		for n := range halves {
			s.halves = append(s.halves, n)
		}
		return
	}
	for _, p := range inOrder(halves) {
		if len(s.halves) == 0 || s.halves[len(s.halves)-1] != p.half {
			s.halves, s.starts = append(s.halves, p.half), append(s.starts, p.t)
		}
	}
}

// begun counts the spells that have begun at or before t.
func (s *spells) begun(t int64) int {
	return sort.Search(len(s.starts), func(i int) bool { return s.starts[i] > t })
}

// before returns the halves that were the last to send until t. One may be listed twice.
func (s *spells) before(t int64) []int {
	if len(s.starts) == 0 {
		return s.halves
	}
	n := s.begun(t)
	return s.halves[max(n-mostCompared, 0):n]
}

// after returns the half that was the last to send until t, and those that were the first to send after it.
func (s *spells) after(t int64) []int {
	if len(s.starts) == 0 {
		return s.halves
	}
	n := s.begun(t)
	return s.halves[max(n-1, 0):min(n+mostCompared, len(s.halves))]
}

// fillGapsOfMany is fillGaps for any number of halves. A point is added if the more preferred halves around it admit it.
// On either side, those are the half of the nearest point that is more preferred, the one that is so for that point, and so on.
func (m *Merger) fillGapsOfMany(halves []Series) {
	places := inOrder(halves)
	sides := [...][]int{nearestPreferred(places, -1), nearestPreferred(places, +1)}
	for i, p := range places {
		own := halves[p.half].Points
		horizon := int64(Near)
		if p.half > 0 && (p.at == 0 || p.t-own[p.at-1].T > shortInterval) {
			m.far = append(m.far, p.t)
			horizon = Far
		}
		admitted := true
		for _, nearest := range sides {
			for n, j := 0, nearest[i]; admitted && n < mostCompared && j >= 0 && max(places[j].t-p.t, p.t-places[j].t) <= horizon; n, j = n+1, nearest[j] {
				preferred := halves[places[j].half].Points
				c := candidate{preferred: preferred, next: countUntil(preferred, p.t), other: own, at: p.at, all: places}
				admitted = m.admits(&c, places[j].half, p.half)
			}
		}
		if admitted {
			m.points = append(m.points, own[p.at])
		}
	}
}

// intervalByOthers corrects the interval that two halves show around t. If both miss scrapes there, it is a multiple of
// the true one, which the points of a third within the horizon may show.
func (m *Merger) intervalByOthers(t, interval, horizon int64, first, second int) int64 {
	places := m.successPlaces()
	before, after := placesWithin(places, t-horizon, t), placesWithin(places, t+1, t+horizon)
	shortest := interval
	for _, side := range [...][]place{before[max(len(before)-mostCompared, 0):], after[:min(len(after), mostCompared)]} {
		for _, p := range side {
			points := m.stored[p.half].Points
			i := countUntil(points, p.t) - 1
			if p.half == first || p.half == second || i == 0 || points[i-1].T < t-horizon {
				continue
			}
			gap := p.t - points[i-1].T
			if times := (interval + gap/2) / gap; times >= 2 && max(interval-times*gap, times*gap-interval) <= gap/100 {
				shortest = min(shortest, gap)
			}
		}
	}
	return shortest
}

// nearestPreferred returns, for each place, the nearest in one direction that is of a more preferred half, or -1.
func nearestPreferred(places []place, direction int) []int {
	nearest := make([]int, len(places))
	for n := range places {
		i := n
		if direction > 0 {
			i = len(places) - 1 - n
		}
		j := i + direction
		if j == len(places) {
			j = -1
		}
		for j >= 0 && places[j].half >= places[i].half {
			j = nearest[j]
		}
		nearest[i] = j
	}
	return nearest
}
