# E407: one lost connection of a probe holds the watermark for four minutes, while every write succeeds

Area: Rules and the pager

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** other (late pages)
- **Takes:** an ordinary fault: a node's kept connection to an HTTPS `--external-url` dies without a reset, and the load balancer speaks HTTP/2
- **Promise:** "With the default settings the page comes two to three minutes after the host dies" (docs/hosts.md). A hold is for requests that "may have failed unseen" (docs/watermark.md), and none has.
- **Shown:** 2 of 2 runs. The control, with HTTP/2 off in nginx, passed 1 of 1.

One node is behind nginx. The packets of the probe's kept connection are dropped. New connections work, and all 138 writes get 204. Ten seconds later a host dies.

| | The watermark was behind by | The host's alert fired after |
|---|---|---|
| HTTP/1.1 | 16 s | 25 s |
| HTTP/2 | 238 s | 217 s |

The run sets `confirm_seconds=0` to be short. The hold's reason is `load_balancer`, which is no tenant's own, and its advice sends the operator to a load balancer that is well.

The time fits nginx's 128 streams, at one probe a second, plus a retry horizon. A load balancer that allows more streams would hold for longer.

## The cause

The kept client of `newReadinessCheck` in internal/server/sources.go takes HTTP/2. A probe's timeout does not close such a connection, and the next probe keeps it from being idle. So a third of all probes fail, which `judgeWay` calls shut.

## The fix

The transport comes from [package outbound](../outgoing-calls.md), which speaks HTTP/1.1. A call that is given up closes its connection, and the kernel closes the dead ones that are idle.

## The test

`TestTheCallAfterATimeoutLeavesADeadConnection`, and `TestEveryOutgoingTransportIsMadeInOnePlace`, which failed for this client. The run above now passes.
