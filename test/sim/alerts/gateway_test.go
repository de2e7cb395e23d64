package alerts

import "time"

// A gateway forwards the requests of several tenants' agents in order, over a few connections. A load balancer that
// limits its connections to the nodes is one too.
type gateway struct {
	free    int
	waiting []*request
	// detour is how long each request takes on the gateway's own link.
	detour time.Duration
	// timesOut says that an agent gives up on a request that waits here, of which no node ever learns.
	timesOut bool
}

func (g *gateway) enqueue(r *request) {
	g.waiting = append(g.waiting, r)
	if g.timesOut {
		r.w.After(sendTimeout, func() { r.fail("timeout in a queue") })
	}
	g.forward()
}

func (g *gateway) forward() {
	for g.free > 0 && len(g.waiting) > 0 {
		r := g.waiting[0]
		if g.waiting = g.waiting[1:]; !r.over {
			g.free, r.connected = g.free-1, true
			r.w.After(g.detour, r.start)
		}
	}
}

func (r *request) leaveGateway() {
	if r.connected {
		r.gateway.free, r.connected = r.gateway.free+1, false
		r.gateway.forward()
	}
}
