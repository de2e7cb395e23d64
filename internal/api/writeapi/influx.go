package writeapi

import (
	"net/http"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/intake/decode"
)

// influx takes the tenant as every other route does, and passes over the org and bucket that clients insist on.
func (h handlers) influx(w http.ResponseWriter, r *http.Request, tenant string) {
	decoder, err := decode.LineProtocol(r.URL.Query().Get("precision"))
	if err == nil {
		_, err = h.accept(r, tenant, decoder, decode.Identity)
	}
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	status := prepareFailure(w, r, err)
	code := "invalid"
	switch status {
	case http.StatusServiceUnavailable:
		code = "unavailable"
	case http.StatusRequestEntityTooLarge:
		code = "request too large"
	case http.StatusUnsupportedMediaType:
		code = "unsupported media type"
	}
	rest.JSON(w, status, object{"code": code, "message": err.Error()})
}
