package intake

import (
	"errors"

	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/limits"
)

// IsFinal reports whether an error says that a request will never be accepted as it is. Its sender then drops the points,
// so only an error that names such a cause is final. Any other asks for a retry.
func IsFinal(err error) bool {
	if refusal, ok := errors.AsType[*limits.Refusal](err); ok {
		return refusal.Final
	}
	return errors.Is(err, decode.ErrInvalid) || errors.Is(err, decode.ErrTooLarge) || errors.Is(err, decode.ErrUnsupported)
}

// classify turns an error of unknown cause into a refusal that may be retried, for which the watermark waits.
func classify(err error) error {
	if _, refused := errors.AsType[*limits.Refusal](err); err == nil || refused || IsFinal(err) || errors.Is(err, decode.ErrInterrupted) {
		return err
	}
	return limits.Refuse(limits.Unavailable, pauseAfterFailure, "%v", err)
}
