package heartbeat

import (
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// Await reports that one tenant's senders seem unable to reach the cluster. Its watermark stands until a retry
// horizon after the last call of prolong, or until the tenant is released.
func (s *Sender) Await(t *tenant.Tenant) (prolong func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := &activeRequest{terms: watermark.TermsOf(t), partitions: t.Layout.Partitions(), sender: "the load balancer", began: s.now()}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.tracker.await(f, s.now())
	}
}

// await holds a tenant as a refusal of all its senders would. It dates from when the wait began, so that a release ends it for good.
func (tr *tracker) await(f *activeRequest, now int64) {
	tr.late.add(f, watermark.Hold{
		Kind: watermark.Refused, Unread: true, From: f.began, To: now, Seen: f.began, Until: now + second + f.terms.Horizon,
		Reason: watermark.ReasonLoadBalancer,
	}, now)
}
