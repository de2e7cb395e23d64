# Fine print: security

The constants and rare cases behind [the manual's page](../../docs/security.md), whose headings these follow.

## What else is bounded

- Request headers, bodies, decompression, regular expressions and templates have limits; slow clients are timed out.
- Connections have [a budget](../../docs/sharing.md#connections). A client that fills it, with or without a token, loses its own connections, and the node still answers senders, health checks and administrators, unless the kernel's accept queue fills too.
- A token is signed and names its tenant. So a request with a made-up one cannot make a tenant's alerts wait, even while [the catalog](../../docs/operating.md#losing-the-catalog), which keeps the tokens, is unreachable.
- A tenant cannot aim notifications at an internal address. Only an administrator names outside Alertmanagers, whose redirects are followed only within their address, and a tenant's own receivers [reach only public addresses](../../docs/pager.md#what-a-receiver-may-reach).
- A browser on another site cannot make changes, even on a loopback node without credentials. Against DNS rebinding, such a node gives 403 to a GET other than `/ping`, `/query` and the health checks, and to any request with an `Origin`, unless its `Host` is an IP address, `localhost`, the node's own name or that of `--external-url`.

## Limits of all this

- An address whose TLS handshakes keep ending without a tenant's token gets 50 a second for each processor, for a minute, whenever that many handshakes are waiting, the node cannot sign them within a second, and some have lately waited for over a second. Its other connections are then closed at once.
  One of those may be a sender's, so alerts about missing data wait meanwhile.
  An address that a tenant uses too, such as a load balancer's, is spared.
- TLS handshakes get half of the processors at most. While they wait for over a second, any sender may be stuck among them. Alerts whose series arrive still page on time, and those about missing data wait.
  So if strangers can reach a load balancer, have it end TLS, and not pass it through.
- A flood of new connections can fill the kernel's accept queue. Open connections still work, but new ones may take seconds. While it stays full, any sender may be kept out,
  so every tenant's alerts about missing data wait. Put a firewall or a proxy that limits the rate of connections before a port that anonymous clients can reach.
- Tenants that fill the memory for [pagers](../../docs/pager.md#limits) leave another an eighth of an equal share, and at least some 35 alerts. Beyond that its new alerts are refused, and `TidemarkPagerFull` pages it.
- A single node answers 503, not 401, to a write whose token has the right form and an ID that it has never issued: it [may have lost its disk](../../docs/operating.md#a-node-that-began-alone).
