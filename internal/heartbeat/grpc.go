package heartbeat

import "net/url"

// isBalancersGRPCPort reports whether a call was addressed to the machine of --external-url, at a port that leads here.
//
// gRPC has a port of its own, which is mostly balanced by TCP, so that no header tells of the load balancer. And its
// sender keeps one connection for good. It would thus look like a sender that knows only this node, and be awaited for as
// long as the node is away.
func (s *Sender) isBalancersGRPCPort(host, localPort string) bool {
	if localPort == "" || s.externalHost == "" {
		return false
	}
	given, external, own := url.URL{Host: host}, url.URL{Host: s.externalHost}, url.URL{Host: s.ownHost}
	isThisMachine := given.Hostname() == own.Hostname() || isLoopback(host)
	return given.Hostname() == external.Hostname() && !(isThisMachine && given.Port() == localPort)
}
