# A21: a sender that gives up within a node's short pause is not awaited

Area: Late data

## How it showed

An outside review of the documented limits found that it was a step back. 8159ec6b awaited every sender after a pause of 4.5 s. Since [waiting by sources](../waiting-by-sources.md), a pause of under 6.5 s holds nobody if no probe has failed.

## The cause

Requests lie in their sockets during a pause, and the intake reports those whose senders have left. But a sender that gives up in its TLS handshake has sent no request, and left no record.

## The rule, and the fix

A connection that was given up in a pause explains silence. The listener reports each that ends between its client's first bytes and its first request. If that happens in or just after a gap of over 2 s between heartbeats, the intake begins a new epoch, which is rough time.

We did not count every closed connection. HAProxy's default health check opens and resets one every 2 s, so each pause would delay pages by a horizon again.

## The cost

After such a pause, pages on missing data take 84 to 87 s in the simulation. A health check or a stranger that gives up in a handshake has the same effect. Without a pause, clients that hang up all the time delay nothing: 17 to 18 s. No format changes.

## The tests

`TestASenderThatHangsUpInAShortPauseIsAwaited` ends with an early watermark without the fix, in 9 runs of 10. `TestStrangersThatHangUpDelayNoPage` is the other side, and `TestAClientThatLeftBeforeItsFirstRequestIsReportedBeforeCatchUpEnds` has real sockets. By hand, a real node with TLS that was stopped for 3 s began an epoch if `curl` had given up meanwhile, and not otherwise.
