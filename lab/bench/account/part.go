// Package account says where the time of a benchmark on many machines went.
//
// Each machine samples itself into a file, and each part of the load writes a Part. Nothing in either is a percentile or a
// rate, so any number of them can be merged afterwards. The machines' clocks must agree to about a second.
package account

import "time"

// StretchLength is that of the stretches in which a run is followed. They begin at its multiples, on all machines alike.
const StretchLength = 10 * time.Second

// The rows of a Span that every part has. It may have others.
const (
	Writes  = "writes"
	Queries = "queries"
	Windows = "window delay"
)

// A Part is what one of the benchmarks that shared a load saw.
type Part struct {
	Number int `json:"number"`
	Of     int `json:"of"`
	// Nodes are the URLs that it was given, and NodeIDs the places of the nodes in that list.
	Nodes   []string       `json:"nodes"`
	NodeIDs map[string]int `json:"node_ids"`
	// Totals are added up over the parts, and printed by name.
	Totals    map[string]float64 `json:"totals"`
	Problems  []string           `json:"problems,omitempty"`
	Phases    []Phase            `json:"phases"`
	Stretches []Span             `json:"stretches"`
}

// The Totals from which the hardware's limit is counted.
const (
	OfferedPoints = "points offered a second"
	Rules         = "rules"
)

// A Span has the requests that began in some time.
type Span struct {
	From   time.Time            `json:"from"`
	To     time.Time            `json:"to"`
	Points int64                `json:"points"` // acknowledged
	Rows   map[string]Histogram `json:"rows,omitempty"`
	// Backlog is the greatest age of a point that a sender had not had acknowledged, in seconds.
	Backlog float64 `json:"backlog"`
}

// Add counts a request in one row.
func (s *Span) Add(row string, d time.Duration, bad bool) {
	if s.Rows == nil {
		s.Rows = map[string]Histogram{}
	}
	h := s.Rows[row]
	h.Add(d, bad)
	s.Rows[row] = h
}

func (s *Span) merge(other Span) {
	if s.Rows == nil {
		s.From, s.To, s.Rows = other.From, other.To, map[string]Histogram{}
	}
	if other.From.Before(s.From) {
		s.From = other.From
	}
	if other.To.After(s.To) {
		s.To = other.To
	}
	s.Points += other.Points
	s.Backlog = max(s.Backlog, other.Backlog)
	for name, row := range other.Rows {
		h := s.Rows[name]
		h.merge(row)
		s.Rows[name] = h
	}
}

func (s Span) seconds() float64 { return s.To.Sub(s.From).Seconds() }

// A Phase is a Span with a purpose.
type Phase struct {
	Name string `json:"name"`
	Span
	// Victims are the places of the nodes that a fault takes out in it. Returned are those that it took out before.
	Victims  []int `json:"victims,omitempty"`
	Returned []int `json:"returned,omitempty"`
	Waits    Waits `json:"waits"`
	// ByNode has, for each node, the Writes that went to it and the Queries that it was the last to answer a call of.
	ByNode []Span `json:"by_node,omitempty"`
	// Limit says why the figures are in part the benchmark's own, if they are.
	Limit string `json:"limit,omitempty"`
}

// mergePhases adds up the parts' phases by their order. A part that ended early has fewer.
func mergePhases(parts []Part) (phases []Phase) {
	for _, part := range parts {
		for i, p := range part.Phases {
			if i == len(phases) {
				phases = append(phases, Phase{Name: p.Name, Victims: p.Victims, Returned: p.Returned, ByNode: make([]Span, len(part.Nodes))})
			}
			phases[i].merge(p.Span)
			phases[i].Waits.merge(p.Waits)
			for node, s := range p.ByNode {
				phases[i].ByNode[node].merge(s)
			}
		}
	}
	return phases
}
