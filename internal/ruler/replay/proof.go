package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/ruler/rules"
)

// That a rule gives something else today does not prove a record wrong: its input or the record itself may have been
// deleted since, or the point may be a sender's. So the rules are also evaluated before the lost points come back, which
// is the survey. If that reproduces all the records of a series, then what differs afterwards is owed to those points.

var (
	errUnproven  = errors.New("some differ from what its rules give, and stay, since a deletion, a sender or an interrupted restore may be the cause")
	errOutdated  = errors.New("some differ from what its rules give, and stay, since their group was edited or deleted in the lost time")
	errInputGone = errors.New("some differ from what its rules give, and stay, since series of their input have gone during the restore")
)

// A proof says which of a metric's series may be replaced by what its rules give.
type proof struct {
	// reproduced has every series that the survey found stored or that the rules gave then, and whether the two were alike.
	reproduced map[string]bool
	// distrust, unless nil, is why no series may.
	distrust error
	inputs   []input
}

// An input is how many series a rule's selector had in some span at the survey. A restore only adds to those.
type input struct {
	read     rules.Read
	from, to int64
	series   float64
}

func (m *Mending) survey(ctx context.Context, metric string) {
	p := m.spans[metric]
	p.reproduced = map[string]bool{}
	end := m.evaluatedThrough(p)
	p.distrust = cmp.Or(p.distrust, m.noteInputs(ctx, p, end))
	for s := range m.stretches(ctx, metric, end) {
		if err := s.read(ctx); err != nil {
			p.distrust = cmp.Or(p.distrust, err)
			return
		}
		s.noteReproduced()
	}
}

// noteInputs also counts the time after the recovery apart, since no restored series can hide a deleted one there.
func (m *Mending) noteInputs(ctx context.Context, p *provisional, end int64) (err error) {
	for _, rec := range p.rules {
		for _, read := range rec.reads {
			for _, from := range []int64{read.From(p.from), m.recoveredAt} {
				in := input{read: read, from: from, to: end}
				if in.series, err = m.count(ctx, in); err != nil {
					return err
				}
				p.inputs = append(p.inputs, in)
			}
		}
	}
	return nil
}

func (m *Mending) count(ctx context.Context, in input) (float64, error) {
	if in.from >= in.to {
		return 0, nil
	}
	expr := fmt.Sprintf("count(last_over_time(%s[%dms]))", &parser.VectorSelector{LabelMatchers: in.read.Matchers}, in.to-in.from)
	found, err := m.replay.stored(ctx, expr, grid{first: in.to, last: in.to})
	if len(found[in.to]) == 0 {
		return 0, err
	}
	return found[in.to][0].F, err
}

// checkInputs fails if series have been deleted since the survey, other than by the mending itself.
func (m *Mending) checkInputs(ctx context.Context, p *provisional) error {
	for _, in := range p.inputs {
		if slices.ContainsFunc(m.replaced, func(writer Member) bool { return writer.Rule.MayBeSeenBy(in.read) }) {
			continue
		}
		if series, err := m.count(ctx, in); err != nil || series < in.series {
			return cmp.Or(err, errInputGone)
		}
	}
	return nil
}

func (s *stretch) noteReproduced() {
	for p := range s.stored {
		if _, seen := s.p.reproduced[p.labels]; !seen && p.at >= s.from {
			s.p.reproduced[p.labels] = s.ruled[p.labels]
		}
	}
	for p := range s.differing() {
		s.p.reproduced[p.labels] = false
	}
}

// isOfRules reports whether the rules give a series, with the lost points or without.
func (s *stretch) isOfRules(series string) bool { return s.ruled[series] || s.p.reproduced[series] }

// wantOnlyProven has the stretch want the backup's records, and what is stored wherever the rules' result is not proven to
// be better. It returns why it has kept any of that.
func (s *stretch) wantOnlyProven() (doubt error) {
	covered := map[int64]bool{}
	for p, v := range s.backup {
		s.wanted[p], covered[p.at] = v, true
	}
	for p := range s.differing() {
		if _, isBackedUp := s.backup[p]; isBackedUp || s.isProven(p, covered[p.at]) {
			continue
		}
		doubt = cmp.Or(s.p.distrust, errUnproven)
		delete(s.wanted, p)
		if v, isStored := s.stored[p]; isStored {
			s.wanted[p] = v
		}
	}
	return doubt
}

// isProven takes a place that the backup lacks, and whether the backup has other records of that window.
func (s *stretch) isProven(p place, isCovered bool) bool {
	_, isGiven := s.wanted[p]
	if s.p.distrust != nil || (isGiven && isCovered) {
		return false
	}
	reproduced, seen := s.p.reproduced[p.labels]
	return reproduced || (!seen && isGiven)
}
