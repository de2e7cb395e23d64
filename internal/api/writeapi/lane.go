package writeapi

import (
	"io"
	"net/http"

	"github.com/harborlight/tidemark/internal/api/conntrack"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/api/writeloop"
	"github.com/harborlight/tidemark/internal/convoy"
	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Lane serves the same as Routes, to the callers whom authorize lets in at once.
func Lane(in Intake, authorize func(*rest.Head) *tenant.Caller) writeloop.Lane {
	byPath := protocolsByPath()
	return func(ctx conntrack.Context, head *rest.Head) writeloop.Write {
		p := byPath[head.URL.Path]
		if p == nil || head.URL.RawPath != "" {
			return nil
		}
		caller := authorize(head)
		if caller == nil {
			return nil
		}
		w := &laneWrite{exchange: exchange{Head: *head, protocol: p, tenant: caller.Tenant}, intake: in, connCtx: ctx}
		w.ctx = tenant.CallerContext{Context: &w.connCtx, Caller: caller}
		return w
	}
}

// A laneWrite has all that belongs to its request in one piece, since the flush and the answer each find that cold.
type laneWrite struct {
	exchange
	intake  Intake
	connCtx conntrack.Context
	ctx     tenant.CallerContext
	pause   intake.Pause
}

func (w *laneWrite) Tenant() string { return w.tenant }

func (w *laneWrite) Store(body io.Reader, t *convoy.Task) (paused bool) {
	request, resumes := w.pause.Request()
	if !resumes {
		w.err = w.describe(body, &request)
		request.Task, request.Pause = t, &w.pause
	}
	if resumes || w.err == nil {
		if w.written, w.err = w.intake.Accept(&w.ctx, request); w.err == intake.ErrPaused {
			return true
		}
	}
	w.drain(&w.ctx, body)
	return false
}

func (w *laneWrite) Answer(to http.ResponseWriter) { w.protocol.answer(to, &w.exchange) }

func (w *laneWrite) Prefetch() { w.pause.Prefetch() }
