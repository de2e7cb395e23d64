package heartbeat

import (
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// Await reports that one tenant's senders seem unable to reach the cluster since a time. Its watermark stands until a retry
// horizon after the last call of prolong, unless the tenant has been released since that time.
func (s *Sender) Await(t *tenant.Tenant, since int64) (prolong func()) {
	f := behindBalancer(t, since)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.HeedsIngress() {
			s.handover.lastSign = s.mono()
			s.tracker.await(f, s.now())
		}
	}
}

// DesertedBy is Deserted for one tenant, whose requests may have been hanging since a time. Its watermark stands for a retry horizon.
//
// Any host that checks this node and writes to it gives that sign when it ends, and in a large fleet one always has. So the hold says
// how old the points can be. One that is unread would keep the watermark where the first of such a run had left it.
func (s *Sender) DesertedBy(t *tenant.Tenant, since int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.ready || s.leaving {
		return
	}
	f, now := behindBalancer(t, since), s.now()
	s.tracker.late.add(f, watermark.Hold{
		Kind: watermark.Refused, From: since - f.terms.Lateness, To: now, Seen: since, Until: now + second + f.terms.Horizon,
		Reason: watermark.ReasonLoadBalancer,
	}, now)
}

// behindBalancer stands for the requests of a tenant that the load balancer may have had since a time.
func behindBalancer(t *tenant.Tenant, since int64) *activeRequest {
	return &activeRequest{terms: watermark.TermsOf(t), partitions: t.Layout.Partitions(), sender: "the load balancer", began: since}
}

// await holds a tenant as a refusal of all its senders would. It dates from when the wait began, so that a release ends it for good.
func (tr *tracker) await(f *activeRequest, now int64) {
	tr.late.add(f, watermark.Hold{
		Kind: watermark.Refused, Unread: true, From: f.began, To: now, Seen: f.began, Until: now + second + f.terms.Horizon,
		Reason: watermark.ReasonLoadBalancer,
	}, now)
}
