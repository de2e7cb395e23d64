# A19: a sender that never gets the answer to a stored request backs off, and pages

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**A part of this bug is open.**

## Known issue

A sender pages if the answer to its stored request is lost beyond a proxy, and it backs off for longer than the lateness. So does one that resets its connection, closes TLS in the instant before the answer, or asked for the connection to be closed after it.

## How it showed

A review of the documents of 1a1dfa2e found it. On a real node, a sender whose socket got no more packets paged while its host lived.

## The cause

A request counted as over once its answer was written, though the kernel knew that the answer had not arrived.

## The fix

`conntrack` follows the answer to each live write. It is lost if it has been sent three more times in vain, or if the client closes an HTTP/1 connection without having acknowledged it. The request then counts as failed, and is awaited until its retry is stored, or for a horizon.

**The cost:** one system call for a write whose connection then rests for 2 s. A host that loses power between its request and the answer pages a horizon later, as one does that is killed then. Only Linux tells.

## What is left, and why

1. A proxy has acknowledged the answer, and fails to pass it on. The sender waits 30 s for it.
2. The sender got it, and its host died.

The node gets the same packets in both, until a retry that comes after the page is due. The same holds for a starved sender that leaves the answer in its socket, and resets the connection. A proxy resets it too, as soon as it has read the answer, and often before its kernel has acknowledged that.

No such pair covers `Connection: close`. The node closes that socket at once, and would have to keep it to ask.

## The tests

`TestASenderThatNeverGetsItsAnswerPagesOnlyOnceItsHostDies` in test/cluster fails without the fix. `TestAnAnswerIsLostOnlyIfItsClientDidNotGetIt` has the ways in which a client leaves, with and without TLS. `TestAnAnswerThatItsClientResetsUnreadIsLost` is marked.

## The second reader's verdict

A second reader agrees for an answer that a proxy has acknowledged and lost: the node sees the same packets as after a host's death, and only a longer lateness for all would cover both. The pair is weaker for a reset, since a request that names the node's own address and has no proxy's header is unlikely to be a load balancer's, and the intake already tells those apart. `Connection: close` is a fix not yet tried, as the page says.

## A close just before the answer

With TLS, the fix's own test failed in 2 runs of 11. By our reading, the node can read the client's goodbye between storing the write and answering it. Nothing is unacknowledged then, and TLS never reads again. That case is now `TestAnAnswerIsLostIfItsClientHasClosedTLSJustBefore`, which is marked as failing by chance. A fix would also count the answers that have not been written yet.
