package writeapi

import (
	"context"
	"io"
	"net/http"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/api/writeloop"
	"github.com/harborlight/tidemark/internal/convoy"
	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Lane serves the same as Routes, to the callers whom authorize lets in at once.
func Lane(in Intake, authorize func(*rest.Head) *tenant.Caller) writeloop.Lane {
	byPath := protocolsByPath()
	return func(ctx context.Context, head *rest.Head) writeloop.Write {
		p := byPath[head.URL.Path]
		if p == nil || head.URL.RawPath != "" {
			return nil
		}
		caller := authorize(head)
		if caller == nil {
			return nil
		}
		return &laneWrite{exchange: exchange{Head: *head, protocol: p, tenant: caller.Tenant}, intake: in, ctx: tenant.WithCaller(ctx, caller)}
	}
}

type laneWrite struct {
	exchange
	intake Intake
	ctx    context.Context
	pause  intake.Pause
}

func (w *laneWrite) Tenant() string { return w.tenant }

func (w *laneWrite) Store(body io.Reader, t *convoy.Task) (paused bool) {
	request, resumes := w.pause.Request()
	if !resumes {
		w.err = w.describe(w.ctx, body, &request)
		request.Task, request.Pause = t, &w.pause
	}
	if resumes || w.err == nil {
		if w.written, w.err = w.intake.Accept(w.ctx, request); w.err == intake.ErrPaused {
			return true
		}
	}
	w.drain(w.ctx, body)
	return false
}

func (w *laneWrite) Answer(to http.ResponseWriter) { w.protocol.answer(to, &w.exchange) }
