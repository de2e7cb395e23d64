package pair

// Late says which windows the watermark had passed before a half's points came, so that a rule may have ended them at
// another half's. It may cover more than those. The zero Late covers none.
type Late struct {
	// From is the first point of the latest time that the half was late, and Until the watermark as the last one came.
	From, Until int64
	// Earlier, unless it is 0, is the Until of the time before that. All windows until then are covered.
	Earlier int64
}

// Union covers the windows of both.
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

// wasLateFor reports whether the window that ends at some time may have lacked the point, when a rule evaluated it.
func (r ref) wasLateFor(end int64) bool {
	l := r.late
	return l != Late{} && (end <= l.Earlier || (l.From <= r.time() && end <= l.Until))
}

// SetLate tells of the half that was added last. It is for rules: a graph has all its steps from the same points.
func (p *Pair) SetLate(l Late) { p.halves[len(p.halves)-1].late = l }

// Late returns what SetLate was told of a half.
func (p *Pair) Late(rank int) Late { return p.halves[rank].late }
