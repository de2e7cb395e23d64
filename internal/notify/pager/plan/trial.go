package plan

import (
	"strconv"

	"github.com/prometheus/alertmanager/notify"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// Trial returns a notification of a made-up alert for one of a receiver's integrations. It belongs to no route or
// record, and has a group key of its own, so that it changes no real incident.
func Trial(root *amconfig.Route, r *amconfig.Receiver, in *amconfig.Integration, now int64) *Notification {
	alert := &pagerstate.Alert{
		Labels:      model.FromStrings("alertname", "TidemarkTest"),
		Annotations: model.FromStrings("summary", "This is a test of the receiver "+r.Name+". Nothing is wrong."),
		StartsAt:    now, ReceivedAt: now,
	}
	route := &amconfig.Route{Key: "test-" + strconv.FormatInt(now, 10), Receiver: r}
	route.GroupByAll, route.Labels, route.GroupInterval = true, root.Labels, root.GroupInterval
	return &Notification{
		Group: &Group{Route: route, sample: alert.Labels}, Integration: in, Firing: []*Alert{{Alert: alert}},
		Reason: notify.ReasonFirstNotification, before: &pagerstate.Record{}, after: &pagerstate.Record{},
	}
}
