package plan

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

// operands are the two sides of an operator between vectors.
type operands struct {
	left, right node
	// on picks the labels by which series match.
	on kernel.Grouping
}

func (o operands) evaluate(e *evaluation) (left, right []kernel.Row, err error) {
	left, err = o.left.evaluate(e)
	if err != nil {
		return nil, nil, err
	}
	right, err = o.right.evaluate(e)
	return left, right, err
}

// presence records, for each key, the steps at which any of its rows has a value. It never changes the rows that
// it is given.
type presence map[string]presentSteps

type presentSteps struct {
	values []float64
	copied bool
}

// add reports whether the key had no value yet at any of the row's steps.
func (c presence) add(key model.Labels, values []float64) (alone bool) {
	a, known := c[string(key)]
	if !known {
		c[string(key)] = presentSteps{values: values}
		return true
	}
	if !a.copied {
		a = presentSteps{slices.Clone(a.values), true}
		c[string(key)] = a
	}
	return overlay(a.values, values)
}

// setOperation is and, or and unless.
type setOperation struct {
	operands
	op parser.ItemType
}

func (s *setOperation) evaluate(e *evaluation) ([]kernel.Row, error) {
	left, right, err := s.operands.evaluate(e)
	if err != nil {
		return nil, err
	}
	if s.op == parser.LOR {
		err = s.filter(e, right, left, false)
		left = append(left, right...)
	} else {
		err = s.filter(e, left, right, s.op == parser.LAND)
	}
	if err != nil {
		return nil, err
	}
	return e.distinct(left)
}

// filter leaves the values of rows that have a match among others, or else those that have none.
func (s *setOperation) filter(e *evaluation, rows, others []kernel.Row, keepMatched bool) error {
	var key model.Labels
	present := presence{}
	for _, r := range others {
		if err := e.ctx.Err(); err != nil {
			return err
		}
		key = s.on.Append(key[:0], r.Labels)
		present.add(key, r.Values)
	}
	for _, r := range rows {
		if err := e.ctx.Err(); err != nil {
			return err
		}
		key = s.on.Append(key[:0], r.Labels)
		match := present[string(key)].values
		for i := range r.Values {
			if matched := match != nil && kernel.Present(match[i]); matched != keepMatched {
				r.Values[i] = kernel.Absent()
			}
		}
	}
	return nil
}

// join is arithmetic or a comparison between vectors. Each series of the "many" side, which is the
// left unless the query says group_right, has at any step at most one partner on the "one" side.
// If the series don't match as the query says they do, the engine is left to say what is wrong.
type join struct {
	operands
	op   kernel.Op
	card parser.VectorMatchCardinality
	// include names the labels that the result takes from the partner.
	include kernel.Grouping
}

// A match is a row of the result that has yet to be computed.
type match struct {
	kernel.Row // with the values of the "many" side
	partner    []float64
}

func (j *join) evaluate(e *evaluation) ([]kernel.Row, error) {
	many, one, err := j.operands.evaluate(e)
	if err != nil {
		return nil, err
	}
	if j.card == parser.CardOneToMany {
		many, one = one, many
	}
	partners, err := j.partners(e, one)
	if err != nil {
		return nil, err
	}
	matches, err := j.match(e, many, partners)
	if err != nil {
		return nil, err
	}
	rows := make([]kernel.Row, len(matches))
	for i, m := range matches {
		rows[i] = m.Row
		left := m.Values
		right := m.partner
		if j.card == parser.CardOneToMany {
			left, right = right, left
		}
		if err := j.op.Pair(e.ctx, m.Values, left, right); err != nil {
			return nil, err
		}
	}
	return e.distinct(rows)
}

// partners indexes the "one" side. A key has one row for each set of included labels that it had in turn.
func (j *join) partners(e *evaluation, rows []kernel.Row) (map[string][]kernel.Row, error) {
	partners := make(map[string][]kernel.Row, len(rows))
	present := make(presence, len(rows))
	for _, r := range rows {
		if err := e.ctx.Err(); err != nil {
			return nil, err
		}
		key := j.on.Append(nil, r.Labels)
		if !present.add(key, r.Values) {
			return nil, kernel.ErrNeedsEngine
		}
		r.Labels = j.include.Append(nil, r.Labels)
		earlier := partners[string(key)]
		if i := slices.IndexFunc(earlier, func(p kernel.Row) bool { return slices.Equal(p.Labels, r.Labels) }); i >= 0 {
			overlay(earlier[i].Values, r.Values)
		} else {
			partners[string(key)] = append(earlier, r)
		}
	}
	return partners, nil
}

func (j *join) match(e *evaluation, many []kernel.Row, partners map[string][]kernel.Row) ([]match, error) {
	var key model.Labels
	matches := make([]match, 0, len(many))
	present := make(presence, len(many))
	for _, r := range many {
		if err := e.ctx.Err(); err != nil {
			return nil, err
		}
		key = j.on.Append(key[:0], r.Labels)
		for i, partner := range partners[string(key)] {
			m := match{kernel.Row{Labels: j.labels(r.Labels, partner.Labels), Values: r.Values}, partner.Values}
			grown := len(partner.Labels)
			if i > 0 {
				m.Values, grown = slices.Clone(r.Values), len(m.Labels)+8*len(r.Values)
			}
			if err := e.grow(grown); err != nil {
				return nil, err
			}
			unique := m.Labels
			if j.card == parser.CardOneToOne {
				unique = key
			}
			if !present.add(unique, m.Values) {
				return nil, kernel.ErrNeedsEngine
			}
			matches = append(matches, m)
		}
	}
	return matches, nil
}

func (j *join) labels(own, included model.Labels) model.Labels {
	if !j.op.KeepsName() {
		own = dropName(own)
	}
	switch {
	case j.card != parser.CardOneToOne:
		own = without(own, j.include.Labels...)
		for name, value := range included.All() {
			own = with(own, string(name), value)
		}
		return own
	case j.on.Without:
		return without(own, j.on.Labels...)
	}
	return j.on.Append(nil, own)
}
