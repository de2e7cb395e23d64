package receiver

import (
	"io"
	"net/http"
	"reflect"
	"strings"
	"time"

	"github.com/prometheus/alertmanager/alert"
	"github.com/prometheus/alertmanager/notify"
	"github.com/prometheus/alertmanager/template"
)

// Alertmanager's code tells a resolved alert by the machine's clock, which may be behind the cluster's time. So it is given
// a stand-in for an end that this clock has yet to reach, and the true end is put back wherever a receiver would see it.

// reachedEnd returns an alert's end, or its stand-in: a time in 1970 that differs for each end.
func reachedEnd(end time.Time) time.Time {
	if end.After(time.Now()) {
		return time.Unix(0, end.UnixMilli()).UTC()
	}
	return end
}

// restoreEnds puts the true ends into the data for templates.
func (c content) restoreEnds(data *template.Data) {
	for i := range data.Alerts {
		data.Alerts[i].EndsAt = c.Alerts[i].EndsAt
	}
}

// restoreEndsInRequests does so for an integration that sends the alerts which it is given as JSON, as a webhook does.
func (c content) restoreEndsInRequests(integration *notify.Integration, given []*alert.Alert) {
	field := func(end time.Time) string { return `"endsAt":"` + end.Format(time.RFC3339Nano) + `"` }
	var pairs []string
	for i, a := range given {
		if end := c.Alerts[i].EndsAt; !end.Equal(a.EndsAt) {
			pairs = append(pairs, field(a.EndsAt), field(end))
		}
	}
	if client := httpClientIn(reflect.ValueOf(integration)); client != nil && pairs != nil {
		client.Transport = bodyReplacer{client.Transport, strings.NewReplacer(pairs...)}
	}
}

type bodyReplacer struct {
	transport http.RoundTripper
	replacer  *strings.Replacer
}

func (b bodyReplacer) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.ContentLength <= 0 {
		return b.transport.RoundTrip(request)
	}
	defer request.Body.Close()
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	replaced, changed := b.replacer.Replace(string(body)), request.Clone(request.Context())
	changed.Body, changed.ContentLength, changed.GetBody = io.NopCloser(strings.NewReader(replaced)), int64(len(replaced)), nil
	return b.transport.RoundTrip(changed)
}
