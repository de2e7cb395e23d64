package heartbeat

import (
	"net/url"

	"github.com/harborlight/tidemark/internal/watermark"
)

// isBalancersGRPCPort reports whether a call was addressed to the machine of --external-url, at a port that leads here.
//
// gRPC has a port of its own, which is mostly balanced by TCP, so that no header tells of the load balancer. And its
// sender keeps one connection for good. It would thus look like a sender that knows only this node, and be awaited for as
// long as the node is away, even if that has ended and closed the connection.
func (s *Sender) isBalancersGRPCPort(host, localPort string) bool {
	if localPort == "" || s.externalHost == "" {
		return false
	}
	given, external, own := url.URL{Host: host}, url.URL{Host: s.externalHost}, url.URL{Host: s.ownHost}
	isThisMachine := given.Hostname() == own.Hostname() || isLoopback(host)
	return given.Hostname() == external.Hostname() && !(isThisMachine && given.Port() == localPort)
}

// channelOf returns the kind of hold that tells of a request's channel, or zero if there is none to tell of.
func (s *Sender) channelOf(a Addressing) watermark.Kind {
	switch {
	case a.GRPCPort == "":
		return 0
	case a.Proxied:
		return watermark.ProxiedChannel
	}
	return watermark.Channel
}

// channelNews has the channels that the partitions have been told of since a time.
type channelNews struct {
	told  map[blanket]bool
	since int64
}

// noteChannel tells the partitions of a request's channel, unless they have lately been told.
func (tr *tracker) noteChannel(f *activeRequest, now int64) {
	if f.channel == 0 {
		return
	}
	if now >= tr.channels.since+watermark.ChannelNews {
		tr.channels = channelNews{told: map[blanket]bool{}, since: now}
	}
	if key := (blanket{f.terms.Tenant, f.channel}); !tr.channels.told[key] {
		tr.channels.told[key] = true
		h := watermark.Hold{Terms: f.terms, Kind: f.channel, From: now, To: now, Seen: now, Until: now + watermark.ChannelNews}
		tr.channelHolds = append(tr.channelHolds, &pendingHold{Hold: h, partitions: f.partitions})
	}
}
