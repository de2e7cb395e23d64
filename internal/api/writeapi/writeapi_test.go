package writeapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/limits"
)

type failingIntake struct{ err error }

func (f failingIntake) Accept(context.Context, intake.Request) (intake.Written, error) {
	return intake.Written{}, f.err
}

func TestOnlyAKnownCauseTellsASenderToDropItsPoints(t *testing.T) {
	for err, want := range map[error]int{
		errors.New("a cause that nobody has classified"):         http.StatusServiceUnavailable,
		decode.Invalid(limits.Refuse(limits.Memory, 0, "full")):  http.StatusServiceUnavailable,
		decode.Invalid(errors.New("a bad label")):                http.StatusBadRequest,
		&limits.Refusal{Reason: limits.Rejected, Final: true}:    http.StatusBadRequest,
		decode.Invalid(fmt.Errorf("%w: no", decode.ErrTooLarge)): http.StatusRequestEntityTooLarge,
	} {
		for _, route := range Routes(failingIntake{err}) {
			method, path, _ := strings.Cut(route.Pattern, " ")
			r, w := httptest.NewRequest(method, path, strings.NewReader("body")), httptest.NewRecorder()
			r.Header.Set("Content-Type", protobuf)
			route.Serve(w, r, "team")
			assert.Equal(t, want, w.Code, "%s: %v", path, err)
			assert.Equal(t, want == http.StatusServiceUnavailable, w.Header().Get("Retry-After") != "", "%s: %v", path, err)
		}
	}
}
