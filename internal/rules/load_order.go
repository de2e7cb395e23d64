package rules

// LoadOrder returns the positions of some groups, given their YAML, each after those whose output it reads. A group starts
// as soon as it is loaded, so one that came before its recorder would find that series absent for as long as the loading
// stalled. A group that cannot be parsed reads nothing.
func LoadOrder(groups [][]byte) (order []int) {
	flows := map[uint64]Flow{}
	for i, text := range groups {
		if g, err := Parse(text); err == nil {
			flows[uint64(i)+1] = g.Flow()
		}
	}
	graph := NewGraph(flows)
	seen := make([]bool, len(groups))
	var visit func(i int)
	visit = func(i int) {
		if seen[i] {
			return
		}
		seen[i] = true
		if _, parsed := flows[uint64(i)+1]; parsed {
			for _, d := range graph.Dependencies(uint64(i) + 1) {
				visit(int(d.ID) - 1)
			}
		}
		order = append(order, i)
	}
	for i := range groups {
		visit(i)
	}
	return order
}
