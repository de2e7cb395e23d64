package notify

import (
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/history"
)

// noteSent adds the outcome of a post to the tenant's history, but for its repeats. It leaves out the destination's
// address and the error, which may be the operator's secrets.
func (c *Client) noteSent(r route, batch []notification, err error) {
	whom := "an Alertmanager"
	if IsPager(r.destination) {
		whom = "the pager"
	}
	kind, outcome := history.Sent, " took them as "
	if err != nil {
		kind, outcome = history.Failure, " has yet to take them as "
	}
	for wanted, state := range [...]string{asFiring: "firing", asResolved: "resolved"} {
		var alerts []model.Labels
		for _, n := range batch {
			if n.purpose == purpose(wanted) {
				alerts = append(alerts, n.Labels)
			}
		}
		if len(alerts) > 0 {
			c.cfg.History.Note(r.tenant, kind, whom+outcome+state, alerts...)
		}
	}
}
