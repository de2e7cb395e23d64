package receiver

import (
	"net/http"
	"reflect"
	"slices"
	"time"

	"github.com/prometheus/alertmanager/notify"
)

// An answerReader sees the HTTP answers of one attempt before its integration does.
type answerReader struct {
	transport http.RoundTripper
	// anyRedirect allows the redirects that turn a notification into a GET without a body.
	anyRedirect bool
	// retryAfter is how long the receiver has asked to be left alone.
	retryAfter time.Duration
	// log is the integration's.
	log cutListener
}

func (a *answerReader) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := a.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	switch response.StatusCode {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		a.retryAfter = notify.ParseRetryAfter(response.Header, time.Now())
	case http.StatusMovedPermanently, http.StatusFound, http.StatusSeeOther:
		if !a.anyRedirect {
			response.Header.Del("Location") // The client then hands the redirect to the integration, as a failure.
		}
	}
	return response, nil
}

// listenTo puts the reader between an integration and the network.
func (a *answerReader) listenTo(integration *notify.Integration) {
	if client := httpClientIn(reflect.ValueOf(integration)); client != nil {
		a.transport, client.Transport = client.Transport, a
	}
}

// httpClientIn finds an integration's client, or returns nil for mail. Alertmanager has no option by which to see an
// answer's headers, and keeps the client in an unexported field. A test checks that it is found in every integration.
func httpClientIn(v reflect.Value) *http.Client {
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		if v.Type() == reflect.TypeFor[*http.Client]() {
			return (*http.Client)(v.UnsafePointer())
		}
		return httpClientIn(v.Elem())
	case reflect.Struct:
		return httpClientIn(v.FieldByNameFunc(func(name string) bool {
			return slices.Contains([]string{"notifier", "client"}, name)
		}))
	}
	return nil
}

// A BusyError is the failure of an attempt whose receiver has said when to try again.
type BusyError struct {
	error
	RetryAfter time.Duration
}
