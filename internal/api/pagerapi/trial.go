package pagerapi

import (
	"net/http"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/api/rest"
)

// TrialPath takes the parameter receiver.
const TrialPath = v2 + "/receivers/test"

// trialTime is the least that a trial takes. With requestsPerTenant, that bounds what a tenant can have a node send.
const trialTime = time.Second

// A Trial says how one integration took a test notification.
type Trial struct {
	Integration string `json:"integration"`
	Error       string `json:"error,omitempty"`
}

func (a api) tryReceiver(r *request) error {
	name := r.URL.Query().Get("receiver")
	rest.Describe(r.Request, "receiver", name)
	source, c, err := a.config(r)
	if err != nil {
		return err
	}
	found := c.Receiver(name)
	if found == nil {
		return refuse(http.StatusNotFound, "the saved configuration has no receiver %q", name)
	}
	trials := make([]Trial, len(found.Integrations))
	var attempts sync.WaitGroup
	for i, in := range found.Integrations {
		trials[i].Integration = in.Name
		attempts.Go(func() {
			if err := a.Pagers.Try(r.ctx, source, c, found, in); err != nil {
				trials[i].Error = err.Error()
			}
		})
	}
	attempts.Go(func() { time.Sleep(trialTime) })
	attempts.Wait()
	return r.answer(trials)
}
