package pair

// Late says which of a half's points came only after the watermark had passed them, so that a rule may have gone by
// another half. It may cover more than those. The zero Late covers none.
type Late struct {
	// From and Until, both included, are those of the latest time that the half was late.
	From, Until int64
	// Earlier, unless it is 0, is the end of the time before that. All points until then count as late.
	Earlier int64
}

// Union covers the points of both.
func (l Late) Union(o Late) Late {
	if o.From < l.From {
		l, o = o, l
	}
	earlier := max(l.Earlier, o.Earlier)
	switch {
	case l == Late{}:
		return o
	case o == Late{}:
		return l
	case l.Until < Before(o.From, History):
		return Late{From: o.From, Until: o.Until, Earlier: max(earlier, l.Until)}
	}
	return Late{From: l.From, Until: max(l.Until, o.Until), Earlier: earlier}
}

func (r ref) cameLate() bool {
	t, l := r.time(), r.late
	return l != Late{} && (t <= l.Earlier || (l.From <= t && t <= l.Until))
}

// SetLate tells of the half that was added last. It is for rules: a graph has all its steps from the same points.
func (p *Pair) SetLate(l Late) { p.halves[len(p.halves)-1].late = l }

// Late returns what SetLate was told of a half.
func (p *Pair) Late(rank int) Late { return p.halves[rank].late }
