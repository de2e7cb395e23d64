package watermark

// A source with an X-Tidemark-Source is awaited whatever its labels. If those show one machine, it is most likely a host,
// and hosts end every day. So only the rules that read its series wait for it, once its silence has outlasted any retry.

// namedMachine is added to the Heard.Target of such a source. No other target has that bit.
const namedMachine = 1 << 18

// Named returns the Heard.Target of a request that names its source, given what its labels show.
func Named(machine uint32) uint32 {
	if machine <= SeveralHosts {
		return SeveralHosts
	}
	return machine | namedMachine
}

func (c *source) isNamedMachine() bool { return c.target&namedMachine != 0 }

// awaitsNewSeries reports whether series that have never been seen are to get a retry horizon because of a doubt.
func (s *State) awaitsNewSeries(d *doubt) bool {
	c := d.source
	isLoneHost := c != nil && c.isNamedMachine() && !c.hasSeveralTargets() && !s.isBlocked(c)
	return !isLoneHost || d.closed || !d.unexplained || s.Clock() <= d.began+d.horizon
}
