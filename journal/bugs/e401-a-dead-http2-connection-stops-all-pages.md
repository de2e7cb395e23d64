# E401: one lost connection to an HTTPS Alertmanager stops all pages for a quarter of an hour

Area: Rules and the pager

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost page (16 minutes late), hang
- **Takes:** an ordinary fault: connections die without a reset, as when the machine behind an address is replaced or a firewall forgets them
- **Promise:** An alert "is retried until each Alertmanager has accepted it" (docs/rules.md). "Every true page comes" (docs/watermark.md).
- **Shown:** 4 of 4 runs. The control, with HTTP/2 off at the Alertmanager, passed 3 of 3.

A real Alertmanager has TLS, and so HTTP/2. A watchdog alert keeps connections open. Their packets are dropped, while new connections work. Another rule then fires.

| | Its alert arrives after |
|---|---|
| One node | 965 s, about when Linux gives up the connection. Two shorter runs had nothing after 180 s |
| Three nodes and twelve tenants | 439 s, for the first tenant |
| The same fault with HTTP/1.1 | 19 to 33 s |

Each retry goes into the dead connection. So does the relay, if the other nodes had connections too: with one tenant they had none, and the page was on time. Notices use the same client.

## The cause

`newHTTPClient` in internal/notify/client.go has a plain `http.Transport`, which takes HTTP/2 over TLS. A timeout then cancels only the stream, and without pings the connection stays in the pool. The retries assume that a timeout closes it, as in HTTP/1.1.

## The fix

The transport comes from [package outbound](../outgoing-calls.md), which speaks HTTP/1.1. A call that is given up closes its connection, and the kernel closes the dead ones that are idle.

## The test

`TestTheCallAfterATimeoutLeavesADeadConnection`, and `TestEveryOutgoingTransportIsMadeInOnePlace`, which failed for this client. The run above now passes.
