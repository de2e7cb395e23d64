package alerts

import (
	"slices"
	"time"
)

// rerouting is how long the real network takes to find a relay, once there is one to find.
const rerouting = 2500 * ms

// A detour is the relay by which one node reaches another while the link between them is cut.
type detour struct {
	relay  *node
	usable time.Duration // from when
}

// linked reports whether the link between two nodes carries messages both ways.
func (w *world) linked(a, b *node) bool {
	return w.Now >= max(w.cut[[2]*node{a, b}], w.cut[[2]*node{b, a}])
}

func (w *world) canRelay(relay, from, to *node) bool {
	return relay != from && relay != to && relay.running() && w.linked(from, relay) && w.linked(relay, to)
}

func (w *world) relayed(from, to *node) bool {
	d := w.detours[[2]*node{from, to}]
	return d != nil && w.Now >= d.usable && w.canRelay(d.relay, from, to)
}

// reroute stands in for the real network's checks of its paths.
func (w *world) reroute() {
	for _, from := range w.nodes {
		for _, to := range w.nodes {
			link := [2]*node{from, to}
			needed := from != to && !w.linked(from, to) && from.running() && to.running()
			if d := w.detours[link]; needed && d != nil && w.canRelay(d.relay, from, to) {
				continue
			}
			delete(w.detours, link)
			if !needed {
				continue
			}
			if i := slices.IndexFunc(w.nodes, func(n *node) bool { return w.canRelay(n, from, to) }); i >= 0 {
				w.detours[link] = &detour{relay: w.nodes[i], usable: w.Now + rerouting}
			}
		}
	}
}
