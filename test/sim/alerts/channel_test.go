package alerts

import "time"

// A channel is gRPC's as it comes. It keeps its connection until that is reset, however many calls time out. Without one
// it fails calls at once, and tries to connect with a backoff of its own.
type channel struct {
	to       *life
	dialling bool
}

// peer returns the process that the next call goes to, or nil if it fails.
func (c *channel) peer(a *agent) *life {
	if c.to != nil && c.isReset(a) {
		c.to = nil
	}
	if c.to == nil && !c.dialling {
		c.dial(a, sec)
	}
	return c.to
}

func (c *channel) isReset(a *agent) bool {
	machineAnswers := c.to.refuses || c.to.node.life != nil
	return (!c.to.alive() && machineAnswers) || c.to.closed || (!a.direct && a.w.Now < a.w.balancerDownUntil)
}

func (c *channel) dial(a *agent, backoff time.Duration) {
	c.to = a.dial()
	if c.dialling = c.to == nil; c.dialling {
		a.w.After(backoff*4/5+a.w.UpTo(backoff*2/5), func() { c.dial(a, min(backoff*8/5, 120*sec)) })
	}
}
