package cluster

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// honestPager needs a template to be expanded, and each of its notifications is refused once.
const honestPager = `{
  route: {receiver: a, group_by: [breach], group_wait: 0s, labels: {state: '{{ .Status }}'}},
  receivers: [{name: a, webhook_configs: [{url: '` + receiversURL + `/fickle'}]}]}`

func pagerFloods() []flood {
	plain := pagerOf("", "")
	hanging := "webhook_configs: [" + strings.Repeat("{url: '"+receiversURL+"/silent'},", 8) + "]"
	refusing := "webhook_configs: [" + strings.Repeat("{url: 'http://127.0.0.1:1'},", 16) + "]"
	slowTemplate := `webhook_configs: [{url: 'http://127.0.0.1:1', payload: {a: '{{ if .CommonLabels.id }}{{ range 1000000000000 }}{{ end }}{{ end }}'}}]`
	largePatterns := pagerOf(strings.Repeat(`{matchers: ['a=~"`+strings.Repeat(".{999}", 4)+`"']},`, 8), "")
	listings := anyOf(askPager("alerts"), askPager("alerts/groups"), askPager("silences"), askPager("receivers"), askPager("status"), unread(askPager("alerts")))
	all := []flood{
		{name: "pager at rest", tenants: 1},
		{name: "pager configurations", tenants: 6, clients: 60, next: anyOf(largePatterns, pagerOf(strings.Repeat("{},", 100_000), ""))},
		{name: "pagers with large patterns", tenants: 180, clients: 180, prepare: sending(largePatterns, alertsOf(1, 0)), next: listings},
		{name: "pager fan-out", tenants: 6, prepare: sending(pagerOf(strings.Repeat("{continue: true},", 16), refusing), alertsOf(12_000, 0), alertsOf(12_000, 0))},
		{name: "pagers' fan-out", tenants: 40, prepare: sending(pagerOf(strings.Repeat("{continue: true},", 16), refusing), alertsOf(50, 0))},
		// A silenced group has its records at once, without waiting for a receiver.
		{name: "pagers' notification logs", tenants: 60, prepare: sending(pagerOf(strings.Repeat("{continue: true},", 16), refusing), silenceAll(), alertsOf(125, 0))},
		{name: "pagers' many routes", tenants: 60, prepare: manyRoutes(refusing)},
		{name: "pager inhibition", tenants: 6, prepare: sending(manyInhibitions(), alertsOf(12_000, 0))},
		{name: "pager listings", tenants: 6, clients: 120, prepare: sending(plain, alertsOf(15, 60_000), alertsOf(15, 60_000), alertsOf(12_000, 0)), next: listings},
		{name: "pager alerts", tenants: 20, clients: 120, prepare: sending(plain), next: func(*rand.Rand) request { return alertsOf(2000, 0) }},
		{name: "pager silences", tenants: 150, clients: 150, prepare: sending(plain), next: briefSilence},
		{name: "pager receivers that hang", tenants: 1, prepare: sending(pagerOf("", hanging), alertsOf(60, 16_000), alertsOf(60, 16_000))},
		{name: "pagers' receivers that hang", tenants: 12, prepare: sending(pagerOf("", hanging), alertsOf(60, 0))},
		{name: "pager payloads of aliases", tenants: 1, prepare: sending(pagerOf("", payloadOf(200_000, 2000)), alertsOf(8, 0))},
		{name: "pagers' large payloads", tenants: 12, prepare: sending(pagerOf("", payloadOf(100_000, 100)), alertsOf(8, 0))},
		{name: "pager templates", tenants: 12, prepare: sending(pagerOf("", slowTemplate), alertsOf(20, 0))},
	}
	for i := range all {
		all[i].honestPager = true
	}
	return all
}

func sending(requests ...request) func() []request {
	return func() []request { return requests }
}

func putPager(config string) request {
	body, _ := json.Marshal(map[string]string{"alertmanager_config": config})
	return request{method: "POST", path: "/alertmanager/config", body: string(body)}
}

// pagerOf has one receiver, and a group for each alert.
func pagerOf(routes, integrations string) request {
	return putPager(fmt.Sprintf("{route: {receiver: a, group_by: ['...'], group_wait: 0s, routes: [%s]}, receivers: [{name: a, %s}]}", routes, integrations))
}

// payloadOf is a webhook that never answers, whose payload is YAML that repeats one long text.
func payloadOf(bytes, times int) string {
	text := "[&a " + strings.Repeat("x", bytes) + strings.Repeat(",*a", times) + "]"
	return "webhook_configs: [{url: '" + receiversURL + "/silent', payload: {a: '" + text + "'}}]"
}

func manyInhibitions() request {
	return putPager("{route: {receiver: a}, receivers: [{name: a}], inhibit_rules: [" + strings.Repeat("{equal: [id]},", 512) + "]}")
}

func askPager(endpoint string) request {
	return request{method: "GET", path: "/alertmanager/api/v2/" + endpoint}
}

func alertsOf(count, annotationBytes int) request {
	alerts := make([]string, count)
	for i := range alerts {
		alerts[i] = fmt.Sprintf(`{"labels":{"id":"%x"},"annotations":{"a":%q}}`, rand.Int64(), strings.Repeat("x", annotationBytes))
	}
	return request{method: "POST", path: "/alertmanager/api/v2/alerts", body: "[" + strings.Join(alerts, ",") + "]"}
}

// manyRoutes has each alert reach 16 routes of its own, so that sharing a route's group saves no record.
func manyRoutes(integrations string) func() []request {
	var routes, alerts []string
	for id := range 50 {
		routes = append(routes, fmt.Sprintf("{matchers: [id=%d], routes: [%s]}", id, strings.Repeat("{continue: true},", 16)))
		alerts = append(alerts, fmt.Sprintf(`{"labels":{"id":"%d"}}`, id))
	}
	post := request{method: "POST", path: "/alertmanager/api/v2/alerts", body: "[" + strings.Join(alerts, ",") + "]"}
	return sending(pagerOf(strings.Join(routes, ","), integrations), silenceAll(), post)
}

func silenceAll() request {
	body := fmt.Sprintf(`{"matchers":[{"name":"id","value":".+","isRegex":true}],"endsAt":%q}`, time.Now().Add(time.Hour).Format(time.RFC3339))
	return request{method: "POST", path: "/alertmanager/api/v2/silences", body: body}
}

func briefSilence(*rand.Rand) request {
	ends := time.Now().Add(200 * time.Millisecond).Format(time.RFC3339Nano)
	body := fmt.Sprintf(`{"matchers":[{"name":"a","value":"b"}],"endsAt":%q,"comment":%q}`, ends, strings.Repeat("x", 15_000))
	return request{method: "POST", path: "/alertmanager/api/v2/silences", body: body}
}
