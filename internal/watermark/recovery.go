package watermark

// separateRecoveries is how long a partition must have run between two recoveries for rules to be past the first.
const separateRecoveries = 60 * minute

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
