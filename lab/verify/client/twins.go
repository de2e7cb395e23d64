package client

import (
	"context"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/verify/record"
)

// maxTwinBacklog is how many batches a twin keeps. It drops later ones, as if it were dead.
const maxTwinBacklog = 256

// runTwin sends the other half's copies of a paired host's batches, in order. Its writes are not recorded, since the
// promises must hold whether they arrive or not.
func (s *Senders) runTwin(ctx, scraping context.Context, style agents.Style, batches <-chan record.Batch) {
	for b := range batches {
		due, ever := s.w.TwinDue(b.Host, b.From)
		if !ever || !agents.Sleep(scraping, s.w.Offset(due)-s.rec.Now()) {
			continue
		}
		_, twin := s.w.Halves(b.Host, b.From)
		e := s.encoders.Get().(*encoder)
		body := e.remoteWriteOfHalf(b, 0, twin)
		s.encoders.Put(e)
		for failures := 1; ; failures++ {
			reply := s.post(ctx, style, &record.Write{Batch: b}, body)
			if reply.Acknowledged() || !agents.Sleep(ctx, style.Wait(failures, min(reply.RetryAfter, s.w.Horizon/3))) {
				break
			}
		}
	}
}
