package watermark

import (
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/rpc"
)

// This file follows the tenants that write over gRPC. All other waits assume that a sender's next try takes a fresh
// way within a retry horizon. A gRPC channel breaks that twice:
//
//   - It keeps its connection when a call times out. So it stays with a dark node, whatever the load balancer thinks of
//     that, and is awaited as an unsteered sender is (cutoff.go).
//   - It has a backoff of its own between tries to connect, beneath its sender's. That grows with the outage, so a doubt
//     that has lasted long gets a longer horizon.

const (
	// ChannelNews is how often an intake tells of a tenant's channels, and channelMemory for how long that counts.
	ChannelNews, channelMemory = 2 * minute, 5 * minute
	// longestRedial is gRPC's longest backoff of 120 s, with a fifth of jitter and 20 s for a try that hangs.
	longestRedial = 164 * second
	// longestReexport is the longest that an OpenTelemetry exporter then waits to use the connection.
	longestReexport = 45 * second
	// atProxy stands for the intake of a channel that ends at a proxy.
	atProxy rpc.NodeID = 0
)

func (s *State) noteChannel(h *Hold, intake rpc.NodeID) {
	if h.Kind == ProxiedChannel {
		intake = atProxy
	}
	s.teamOf(h.Terms).putChannel(intake, s.open)
}

func (t *team) putChannel(intake rpc.NodeID, seen int64) {
	if t.channels == nil {
		t.channels = map[rpc.NodeID]int64{}
	}
	t.channels[intake] = seen
}

func (t *team) hasChannelTo(intake rpc.NodeID) bool {
	_, has := t.channels[intake]
	return has
}

// expireChannels spares those of a tenant whose senders are awaited, since they may be the very ones.
func (s *State) expireChannels(t *team) {
	if len(t.doubts) == 0 {
		maps.DeleteFunc(t.channels, func(_ rpc.NodeID, seen int64) bool { return seen < s.open-channelMemory })
	}
}

// redialAfter returns how long the tenant's channels may take to connect after an outage, if its horizon does not allow
// for that, and otherwise zero. No pause between tries is longer than the outage has been.
func (t *team) redialAfter(outage int64) int64 {
	redial := min(outage, longestRedial)
	if len(t.channels) == 0 || t.Horizon == 0 || redial <= max(t.Horizon, ampleHorizon)-longestReexport {
		return 0
	}
	return redial
}

// awaitRedials prolongs a doubt that has just closed. Outages in a row count as one, since a channel need not have tried
// between them.
func (s *State) awaitRedials(t *team, d *doubt) {
	first := (*t.listOf(d.source))[0]
	redial := t.redialAfter(s.now - first.from.lower(d.from).watermark(t.Terms) - t.Lateness)
	if redial > 0 && (d.source == nil || d.source.token == "") {
		d.horizon = redial + min(t.Horizon, longestReexport)
		d.quietTo += redial // An SDK drops its points until then.
	}
}

func (t *team) awaitsRedials(d *doubt) bool { return len(t.channels) > 0 && d.horizon > t.Horizon }

// doubtChannels is for the end of a time in which no intake served. No source has been missed in that, since the clock
// stood still.
func (s *State) doubtChannels(outage int64) {
	wasShut := func(r *roughSpan) bool { return r.shut && r.end.at > s.Clock() }
	if outage <= minOutage || !slices.ContainsFunc(s.rough, wasShut) {
		return
	}
	for _, t := range s.teams {
		if t.redialAfter(outage) > 0 {
			s.awaitRetries(t)
		}
	}
}
