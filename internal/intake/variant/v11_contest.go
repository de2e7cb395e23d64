package variant

// At cluster version 11 a point that would go apart is refused, so a wrong verdict loses it. The judge is then as slow to
// part two writers as that version's is, and as quick to let a survivor in.

// missesToPass is how many of a writer's requests in a row are refused while the holder sends none.
const missesToPass = 2

type v11State struct {
	refuses bool
	// hasMissed says that the current request has been counted as a miss.
	hasMissed bool
}

// sparesInV11 reports whether a point that would go apart is stored all the same. It may give the series to its writer.
func (c *contest) sparesInV11(p point, w *writer) bool {
	isAhead := p.t > c.heldUntil
	switch {
	case !c.v11.refuses:
		return false
	case !c.isSplit && c.returns < mostReturns:
		c.returns++
	case c.isSplit && w.apartUntil == never && !w.hasCounted && c.twins == 0: // It is new to the series.
	default:
		if isAhead && p.t > w.apartUntil && !c.v11.hasMissed {
			w.misses, c.v11.hasMissed = min(w.misses, missesToPass)+1, true
		}
		if !isAhead || w.misses <= missesToPass {
			return false
		}
	}
	if isAhead {
		c.takeOver(p)
	}
	return true
}

func (c *contest) noteStoredInV11(p point) {
	for i := 0; c.v11.refuses && p.t > c.heldUntil && i < len(c.writers); i++ {
		c.writers[i].misses = 0
	}
}
