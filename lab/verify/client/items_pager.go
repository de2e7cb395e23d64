package client

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/harborlight/tidemark/lab/verify/record"
)

// pagerConfig gives each item a group of its own, and never repeats a notification within a run.
const pagerConfig = `alertmanager_config: |
  route: {receiver: verify, group_by: [item], group_wait: 1s, group_interval: 1s, repeat_interval: 48h}
  receivers: [{name: verify, webhook_configs: [{url: %q, send_resolved: true}]}]
`

// forever outlasts any run.
const forever = 48 * time.Hour

// prepare creates the stores' tenants, and has their pagers notify the webhook.
func (it *Items) prepare(ctx context.Context, webhook string) error {
	settings, _ := json.Marshal(map[string]any{ // plain values
		"lateness_seconds":         it.w.Lateness.Seconds(),
		"retry_horizon_seconds":    it.w.Horizon.Seconds(),
		"retention_days":           retention / (24 * time.Hour),
		"receivers_may_be_private": true,
	})
	for _, s := range it.stores {
		if _, err := it.nodes.Insist(ctx, http.MethodPut, "/admin/tenants/"+it.tenant(s.name), "", settings); err != nil {
			return err
		}
	}
	for _, s := range []record.Store{record.Silences, record.Alerts, record.RuleGroups} {
		config := fmt.Appendf(nil, pagerConfig, webhook+"?tenant="+it.tenant(s))
		if _, err := it.nodes.Insist(ctx, http.MethodPost, "/alertmanager/config", it.tenant(s), config); err != nil {
			return err
		}
	}
	return nil
}

// ServePages is the webhook of the stores' pagers. It is down whenever the Alertmanager is.
func (r *Receiver) ServePages(w http.ResponseWriter, req *http.Request) {
	var notification struct {
		Alerts []struct {
			Status string
			Labels map[string]string
		}
	}
	a := r.serving.Load()
	if a == nil || r.down.Load() {
		http.Error(w, "down on purpose", http.StatusServiceUnavailable)
		return
	}
	if err := json.NewDecoder(http.MaxBytesReader(w, req.Body, maxAlertsBody)).Decode(&notification); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	name, ours := strings.CutPrefix(req.FormValue("tenant"), a.w.Prefix+"-")
	for _, alert := range notification.Alerts {
		if ours && alert.Labels["alertname"] != string(record.Delayed) {
			item := record.Item{Store: record.Store(name), Number: itemNumber(alert.Labels["item"])}
			a.rec.Note(record.Event{Page: &record.Page{Item: item, Resolved: alert.Status == "resolved"}})
		}
	}
}

// itemNumber is -1 for anything but an item's number.
func itemNumber(s string) int {
	if n, ok := number(s, math.MaxInt); ok {
		return n
	}
	return -1
}

func (it *Items) postAlert(ctx context.Context, node int, s record.Store, number int, lasts time.Duration) error {
	return it.nodes.sendJSON(ctx, node, http.MethodPost, "/alertmanager/api/v2/alerts", it.tenant(s), []map[string]any{{
		"labels":   map[string]string{"alertname": "Item", "item": strconv.Itoa(number)},
		"startsAt": time.UnixMilli(it.w.Start),
		"endsAt":   it.now().Add(lasts),
	}})
}

func (it *Items) alerts() store {
	list := func(ctx context.Context, node int) (numbers []int, marked bool, err error) {
		var alerts []struct{ Labels map[string]string }
		_, err = it.nodes.getJSON(ctx, node, "/alertmanager/api/v2/alerts?filter=alertname=Item", it.tenant(record.Alerts), &alerts)
		for _, a := range alerts {
			numbers = append(numbers, itemNumber(a.Labels["item"]))
		}
		return numbers, false, err
	}
	return store{
		name:    record.Alerts,
		backlog: itemsAtOnce,
		add: func(ctx context.Context, node, number int) error {
			return it.postAlert(ctx, node, record.Alerts, number, forever)
		},
		remove: func(ctx context.Context, node, number int) error {
			return it.postAlert(ctx, node, record.Alerts, number, -time.Second)
		},
		views: map[string]view{"list": list},
	}
}

type silence struct {
	ID, Comment string
	Status      struct{ State string }
}

func (it *Items) unexpiredSilences(ctx context.Context, node int) (silences []silence, err error) {
	_, err = it.nodes.getJSON(ctx, node, "/alertmanager/api/v2/silences", it.tenant(record.Silences), &silences)
	return slices.DeleteFunc(silences, func(s silence) bool { return s.Status.State == "expired" }), err
}

func (it *Items) silences() store {
	tenant := it.tenant(record.Silences)
	add := func(ctx context.Context, node, number int) error {
		err := it.nodes.sendJSON(ctx, node, http.MethodPost, "/alertmanager/api/v2/silences", tenant, map[string]any{
			"matchers":  []map[string]any{{"name": "item", "value": strconv.Itoa(number), "isRegex": false}},
			"startsAt":  it.now(),
			"endsAt":    it.now().Add(forever),
			"createdBy": "verify",
			"comment":   strconv.Itoa(number),
		})
		if err == nil {
			// The silence has been added whatever becomes of this alert, which only gives it something to mute.
			_ = it.postAlert(ctx, node, record.Silences, number, 2*itemsAtOnce*itemEvery)
		}
		return err
	}
	remove := func(ctx context.Context, node, number int) error {
		silences, err := it.unexpiredSilences(ctx, node)
		if i := slices.IndexFunc(silences, func(s silence) bool { return itemNumber(s.Comment) == number }); i >= 0 {
			_, err = it.nodes.Call(ctx, node, http.MethodDelete, "/alertmanager/api/v2/silence/"+silences[i].ID, tenant, nil)
		}
		return err
	}
	list := func(ctx context.Context, node int) (numbers []int, marked bool, err error) {
		silences, err := it.unexpiredSilences(ctx, node)
		for _, s := range silences {
			numbers = append(numbers, itemNumber(s.Comment))
		}
		return numbers, false, err
	}
	return store{name: record.Silences, backlog: itemsAtOnce, add: add, remove: remove, views: map[string]view{"list": list}}
}

func (it *Items) ruleGroups() store {
	const path = "/prometheus/config/v1/rules/items"
	tenant := it.tenant(record.RuleGroups)
	add := func(ctx context.Context, node, number int) error {
		group := fmt.Appendf(nil, "name: '%d'\ninterval: %s\nrules: [{alert: Item, expr: vector(1), labels: {item: '%[1]d'}}]\n", number, 2*itemEvery)
		_, err := it.nodes.Call(ctx, node, http.MethodPost, path, tenant, group)
		return err
	}
	remove := func(ctx context.Context, node, number int) error {
		return it.nodes.delete(ctx, node, fmt.Sprint(path, "/", number), tenant)
	}
	list := func(ctx context.Context, node int) (numbers []int, marked bool, err error) {
		var answer struct {
			Data     struct{ Groups []struct{ Name string } }
			Warnings []string
		}
		_, err = it.nodes.getJSON(ctx, node, "/api/v1/rules", tenant, &answer)
		for _, g := range answer.Data.Groups {
			numbers = append(numbers, itemNumber(g.Name))
		}
		return numbers, warned(answer.Warnings), err
	}
	definitions := func(ctx context.Context, node int) (numbers []int, marked bool, err error) {
		body, err := it.nodes.Call(ctx, node, http.MethodGet, path, tenant, nil)
		if status(err) == http.StatusNotFound {
			return nil, false, nil
		}
		if err != nil {
			return nil, false, err
		}
		var namespaces map[string][]struct{ Name string }
		err = yaml.Unmarshal(body, &namespaces)
		for _, g := range namespaces["items"] {
			numbers = append(numbers, itemNumber(g.Name))
		}
		return numbers, false, garbled(err)
	}
	return store{name: record.RuleGroups, backlog: itemsAtOnce, add: add, remove: remove, views: map[string]view{"list": list, "YAML": definitions}}
}
