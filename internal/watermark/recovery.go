package watermark

// separateRecoveries is how long a partition must have run between two recoveries for rules to be past the first.
const separateRecoveries = 60 * minute

// LowestMark returns a time that no tenant's watermark is more than its lateness behind. It errs towards the past,
// since it counts the losses that are only remembered.
func (s *State) LowestMark() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	c := clockCeiling(s.Clock())
	for _, troubles := range s.troubles {
		for _, t := range troubles {
			c = c.lower(t.from)
		}
	}
	for _, l := range s.losses {
		c = c.lower(clockCeiling(l.clock))
		for _, inherited := range l.inherited {
			c = c.lower(inherited)
		}
	}
	return c.watermark(Terms{})
}

// JoinLostSpans returns one span for two in which recoveries may have lost points. That is only the later if they are far apart.
// The zero Span stands for none.
func JoinLostSpans(a, b Span) Span {
	if a.To > b.To {
		a, b = b, a
	}
	if a.To != 0 && b.From <= a.To+separateRecoveries {
		b.From = min(a.From, b.From)
	}
	return b
}
