# C1: with TLS, a fleet that reconnected never got in again

Area: Tenants, strangers and overload

## How it showed

18,000 agents used 0.3 of each node's two cores. After a restart of 15 s, about 1% of their load was stored, for as long as we watched. A longer run then paged falsely for 86 hosts.

## The cause

Handshakes took turns in order of arrival, and joined the end of the line after every read. Once the line was longer than their deadline of 10 s, each was signed, queued again, and expired. The node signed without pause, and let nobody in.

## The fix

Handshakes that have begun go first, with one turn in seventeen kept for the others. Of those the newest goes first, since its client is the surest to be waiting still. One that has not begun 8 s after it was accepted is closed, and so is one whose client has hung up. Neither can have sent a write yet, and the node has by then reported that senders may have been missed.

Serving the oldest that is still in time would sign each just as its client gives up, if that has a shorter timeout than ours. The same line has addresses take turns, for [X6](x6-handshake-flood-holds-all.md).

## The tests

The slow test `TestARushOfHandshakesIsWorkedOff` in `api/conntrack` has 2,500 senders, and a key that signs 50 times a second. Without the fix, 857 were served in three minutes, for 8,554 signatures. `TestAShortLineOfHandshakesFailsNone`, `TestHandshakesThatHaveBegunGoFirstAndThenTheNewest` and `TestNoHandshakeIsSignedForAClientThatHasGone` are beside it.

The first case was run again, with one core for each node where it had two. The backlog was gone 145 s after the restart. No acknowledged point was lost, and nobody was paged falsely.

## What it cost

In a rush, unlucky senders wait 8 s and connect again.

## What failed first

On paper, a handshake counted as begun once it had been signed. But a hello takes two reads, and its second would have waited for a whole round of addresses. So it counts as begun from its first turn.

## How it was attacked

We thought through clients that drag a begun handshake out, a byte at a time. That is why begun handshakes also take turns by address, and do not get every turn.

A second reader ran the first cases in `api/conntrack` again, and they passed. They also sent a tenant's writes to a real node from within a flood of 3,000 handshakes. That showed [X16](x16-unseen-tenant-behind-a-flood.md) and [X17](x17-throttled-with-a-stranger.md), and neither comes from this fix.
