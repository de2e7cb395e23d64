package watermarkapi

import (
	"strings"

	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/watermark"
)

// summarize says what a cause means to a tenant that knows nothing of intakes and partitions.
func summarize(c heartbeat.Cause) string {
	switch c.Reason {
	case watermark.ReasonRefused:
		if strings.HasPrefix(c.Refusal, "max_") {
			return "an agent is over your limit " + c.Refusal
		}
		return "an agent's write was turned away or broke off, and it has yet to retry"
	case watermark.ReasonInFlight:
		return "an agent's write is taking long"
	case watermark.ReasonBacklog:
		return "an agent is sending old points"
	case watermark.ReasonIntakeLost, watermark.ReasonRollCall:
		return "a node that your agents may have used went away"
	case watermark.ReasonIntakeBehind:
		return "a node that takes writes is slow or cut off"
	case watermark.ReasonLeap:
		return "Tidemark was stopped or its clocks have leapt, and some agents have yet to catch up"
	case watermark.ReasonOverload:
		return "a node has turned away the writes of most tenants, and they have yet to be retried"
	case watermark.ReasonNoIntake:
		return "no node is taking writes"
	case watermark.ReasonLoadBalancer:
		return "requests have failed at the load balancer, or at a node behind it"
	case watermark.ReasonSourceSilent:
		return "a source has been silent"
	case watermark.ReasonSourceBack:
		return "some agents can get through again, and have yet to retry"
	case watermark.ReasonLostWithNodes:
		return "some of your hosts fell silent as several nodes were lost"
	case watermark.ReasonTokenExpired:
		return "an agent's token has expired"
	case watermark.ReasonPartition:
		return "part of your data is out of reach"
	}
	return c.Reason
}
