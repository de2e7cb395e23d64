package model

// An Exemplar is one event that went into a series' value, with labels that lead to it, such as a trace's ID.
type Exemplar struct {
	// Series has no HalfLabel, so an exemplar that both halves of a pair have scraped is the same one.
	Series Labels
	Labels Labels
	T      int64
	V      float64
}
