package ruler

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/ruler/announce"
)

// cutOffLifetime is that of the operator's alert. No other node would resolve it if this one restarted.
const cutOffLifetime = 10 * time.Minute

// reachesMajority reports whether over half of the members answer this node.
func (w *watchdog) reachesMajority(ctx context.Context) bool {
	if w.cfg.Members == nil {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	members := w.cfg.Members()
	majority := int64(len(members)/2 + 1)
	var answers atomic.Int64
	var asking sync.WaitGroup
	for _, id := range members {
		asking.Go(func() {
			_, err := rpc.CallJSON[[]progress](ctx, w.cfg.Network, id, rpc.Read, methodProgress, progressRequest{})
			if err == nil && answers.Add(1) == majority {
				cancel()
			}
		})
	}
	asking.Wait()
	return answers.Load() >= majority
}

// forOperator returns the alert that stands for all the tenants that this node cannot judge without a majority.
func (w *watchdog) forOperator() []announce.Notice {
	tenants := 0
	for _, v := range w.verdicts {
		if v.cutOff {
			tenants++
		}
	}
	if tenants == 0 {
		return nil
	}
	node := w.cfg.Network.Self().String()
	return []announce.Notice{{Tenant: notify.Operator, Lifetime: cutOffLifetime, Alert: notify.Alert{
		Labels: model.FromStrings("alertname", delayedAlert, "node", node, "severity", "critical"),
		Annotations: model.FromStrings(
			"summary", fmt.Sprintf("Either node %s is cut off, or most nodes are down and the alerts of %d tenants "+
				"have waited for over five minutes. No tenant has been told.", node, tenants),
			"cause", "this node reaches no majority of the cluster",
			"remedy", "Run `tidemark node list` at another node. Start the nodes that are down, or reconnect this one.",
		),
		StartsAt: w.present(),
	}}}
}
