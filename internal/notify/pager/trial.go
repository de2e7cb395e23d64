package pager

import (
	"context"
	"errors"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/notify/pager/plan"
	"github.com/harborlight/tidemark/internal/notify/pager/receiver"
)

// Try sends one integration a test notification from this node, past all routes and silences, and records nothing.
// It has the sandbox and the firewall of any other. Its memory is that of retries, so it crowds out no page.
func (s *Service) Try(ctx context.Context, source *catalog.Pager, c *amconfig.Config, r *amconfig.Receiver, in *amconfig.Integration) error {
	t, ok := s.cfg.Catalog.Tenant(source.Tenant)
	if !ok {
		return ErrNotConfigured
	}
	expanded, err := s.cfg.Sandbox.Expand(ctx, receiver.Message{
		Notification: plan.Trial(c.Root, r, in, s.Now()), Tenant: t.ID, Config: c, Stored: source.Config, ExternalURL: s.cfg.ExternalURL(t.ID),
	})
	if err != nil {
		return errNotSent
	}
	held := &holding{pool: s.cfg.RetryMemory, holder: budget.Holder{Tenant: t.ID}}
	defer held.end()
	if !held.take(min(expanded.Bytes(), s.cfg.RetryMemory.Most()/2)) {
		return errNotSent
	}
	if _, err := expanded.Send(ctx, t.Settings.ReceiversMayBePrivate, held.take); err != nil {
		return err
	}
	if failure := expanded.TemplateError(); failure != "" {
		return errors.New("it was sent, but a template failed: " + failure)
	}
	return nil
}
