package cluster

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestARecorderThatIsTurnedToANewInputStoresNoDefault(t *testing.T) {
	t.Parallel()
	m := team{t, start(t, 1).Nodes[0].URL, "default"}
	m.must("PUT", "/admin/tenants/default", `{"lateness_seconds": 1}`)
	for _, ahead := range []time.Duration{-time.Minute, 3 * time.Minute, 7 * time.Minute} {
		m.must("POST", "/api/v2/write?precision=ms", fmt.Sprintf("probe,host=a up=1 %d\nprobe,host=b up=0 %[1]d\n", time.Now().Add(ahead).UnixMilli()))
	}
	count := func(t require.TestingT, expr string) int {
		return len(decode[struct{ Data struct{ Result []any } }](t, m.call("GET", "/api/v1/query?query="+url.QueryEscape(expr), "")).Data.Result)
	}
	// Each revision records another value.
	record := func(value int, healthy string) {
		m.must("POST", "/prometheus/config/v1/rules/n", fmt.Sprintf(
			`{name: g, interval: 500ms, rules: [{record: down, expr: 'probe_up + %d unless on (host) %s'}]}`, value, healthy))
		eventually(t, func(t *assert.CollectT) { require.Equal(t, 1, count(t, fmt.Sprint(`down{host="b"} == `, value))) })
	}
	record(10, "probe_up == 1")
	record(20, "probe_up == 1") // By now the recorder is not new.
	m.must("POST", "/prometheus/config/v1/rules/n", `{name: base, interval: 20s, rules: [{record: healthy, expr: probe_up == 1, labels: {by: probe}}]}`)
	record(30, `healthy{by="probe", host!="c"}`)
	require.Zero(t, count(t, `down{host="a"}[1h]`))
}
