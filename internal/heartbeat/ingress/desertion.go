package ingress

// A desertion notices that the load balancer cannot reach this one intake. The others go on being served, so no observer sees
// anything. But the requests that were sent here hang until they time out. The sign is that this intake's own health checks and
// writes stop together. It is pure.
type desertion struct {
	seen     *evidence
	deserted bool
}

// begins takes the intake's report of one interval, and reports whether the sign has just appeared. Once is
// enough, since the load balancer soon sends its requests elsewhere.
func (d *desertion) begins(r report) bool {
	own := report{Checkers: r.Checkers}
	if len(r.Served)+len(r.Refused) > 0 {
		own.Served = []uint64{0} // One intake sees too little of each tenant, so they all count as one.
	}
	d.seen.add(own)
	was := d.deserted
	d.deserted = d.seen.checksStopped()
	d.seen.advance()
	return d.deserted && !was
}
