package heartbeat

// A load balancer shares the probes between the nodes, so each gets about as many as it sends. One that gets none any
// more has been dropped, though it may be well. The partitions then await the gRPC senders that keep to it.

// unreachedAfter is how many of an intake's probes others must answer, while nothing comes to it, to rule out chance.
const unreachedAfter = 30

// reach follows whether the load balancer comes to an intake.
type reach struct {
	// probed says that a probe has come since the intake became ready.
	probed bool
	// passedOver counts its own probes that were answered since a probe or a relayed write last came.
	passedOver int
}

// Probed reports that some node's probe has come here.
func (s *Sender) Probed() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reach = reach{probed: s.ready}
}

func (s *Sender) isUnreached() bool {
	return s.reach.probed && s.reach.passedOver >= unreachedAfter && !s.cfg.WritesV9()
}
