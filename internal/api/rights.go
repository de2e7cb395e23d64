package api

import (
	"io"
	"net/http"

	"github.com/harborlight/tidemark/internal/api/access"
	"github.com/harborlight/tidemark/internal/api/rest"
)

func failDenied(w http.ResponseWriter, denial *access.Denial) {
	if denial.Status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", challenge)
	}
	rest.Fail(w, denial.Status, "%s", denial.Reason)
}

// serveWhileEntitled serves a change only if its caller still has the right, by a catalog that has just been brought up to date:
// as it begins, and again at the end of its body. The request may have lain in a paused node, or its body may have been held back.
// The catalog's log judges its own changes once more, but a partition's log knows of no tokens.
func serveWhileEntitled(w http.ResponseWriter, r *http.Request, judge func() *access.Denial, serve func(http.ResponseWriter)) {
	if denial := judge(); denial != nil {
		failDenied(w, denial)
		return
	}
	guarded := &guardedAnswer{ResponseWriter: w, begun: true}
	if r.ContentLength != 0 {
		r.Body = &judgedBody{ReadCloser: r.Body, judge: judge, answer: guarded}
	}
	serve(guarded)
}

// A judgedBody fails in place of its end if the caller has lost the right, and answers in place of the handler.
type judgedBody struct {
	io.ReadCloser
	judge  func() *access.Denial
	answer *guardedAnswer
	ended  bool
}

func (b *judgedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err == io.EOF && !b.ended {
		b.ended = true
		if denial := b.judge(); denial != nil {
			b.answer.refuse(denial)
		}
	}
	if b.answer.refusal != nil {
		return 0, b.answer.refusal // With its last bytes, a decoder would have a whole value.
	}
	return n, err
}
