# The exceptions for failed nodes

Date: 2027-01-02. Kind: record. Status: current.

[The list of promises](../test/promises/PROMISES.md#where-the-documents-promise-less-than-the-brief) ends with the exceptions that the documents made. These are X3 to X8, which are about how long alerts wait after a failure.
Where nothing can be done, we give two histories that look the same to Tidemark. Those are arguments, and not runs, unless a test is named.

## X3: a sender that waits longer than its retry horizon

It stays. A request is refused, and then nothing comes for a horizon. In one history the sender is in a longer backoff, and in the other its host has died. Waiting in both means that a host which was once refused can never page.
So some bound has to be stated, and `retry_horizon_seconds` is the tenant's statement of it, for up to an hour.

The same goes for a sender that sends only its newest points for a horizon, and its older ones after that. Until they come, it looks like one that dropped them, or whose host was down.

## X4: senders that know only one node

The limits of 10 and 20 minutes went with [F2](bugs/f2-waits-ended-on-a-timer.md), and that of a tenth with [F8](bugs/f8-roll-call-left-out-senders.md). `TestAnOutageOfOverTenMinutesPagesNobody`, `TestARelapseDoesNotEndALongWait` and `TestSmallAndSlowSendersOfALostNodeAreAwaited` show it.
F8 is still open for senders that are slower than 20 minutes. The wait also ends ten minutes after an operator has removed the node, which is that operator's word that it is not coming back.

## X5: a sender that was lately pointed at the node, or keeps to it

Narrowed by the fix of [P14](bugs/p14-sender-keeps-to-a-cut-off-node.md), which awaits senders that stop with a node that may only be cut off. The story `late-split` pages nobody now.
The wait also outlasts a restart of the leaders.
It stays for a node whose process has ended, or seems to have, since waiting there [lost pages](bugs/f18-a-host-that-died-with-a-node-never-paged.md).
One that keeps to the node only later, or writes less often than once a minute, is [F17](bugs/f17-sender-keeps-to-a-lost-node-later.md), whose page has the two histories.

## X6: a short wait after a short absence

Removed by the fix of [F13](bugs/f13-short-absence-short-wait.md).

## X7: the wrong side of a split

The ten minutes went with F2, as `TestASplitHoldsForAsLongAsItLasts` shows. A split by a firewall that rejects is seen since [F9](bugs/f9-split-by-rejection.md), if any probe gets through.
If none does, or the split is partial, the far nodes still count as lost. So the senders that stop with them are now awaited until it heals, within the limits on the page of P14. Those that get through at first, and are sent only to the far side later, are F17 again. We did not run a partial split.

## X8: a lost answer, and a failure at every try

The first half stays. A request is stored and answered with 2xx, and then its sender is silent. In one history the answer was lost beyond the load balancer, and the sender is backing off. In the other, its host has died.
Waiting a horizon in both would delay every page about a dead host by 90 s, in good health. A tenant that wants that can have it, by raising `lateness_seconds`. If the answer was slow, there is a sign, and Tidemark waits: see `TestLostAnswers`.

The second half is removed by the fix of [F14](bugs/f14-failure-at-every-try.md), but for the limits on that page.

## How these were attacked

A second reader read each argument. Those for X3, X4 and X8 hold. X5 and X7 claimed more than a sound fix gives, and are corrected above.
