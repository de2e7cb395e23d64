# A2: current points get 400 while most nodes' clocks are slow

Area: Queries, the UI and the commands

Harm: Lost data

Cause: Wrong clocks

**This bug is open.** It was taken for a limit without a fix, and [the one way that was proposed](#what-was-tried) has failed.

## Known issue

With most nodes' clocks over 10 minutes slow, current samples get 400, as they do from Prometheus, unless more senders have the true time than share that clock. Senders are told apart by address, so those behind one proxy count once, and the first to come each lose a request. If no request can be stored at all, a few minutes' samples are lost after the first minute, and after an hour the date is believed.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable in part: weigh senders, so that one agent or tenant cannot outvote the rest.

## What was fixed

One request that agreed with the date spoke for the whole cluster. Now the intakes' testimony also [counts senders](../who-votes-on-the-date.md). A point from the future waits if more senders share its time, to within five minutes, than agree with the date. A sender that has done both is a relay with a fast agent, and counts for the date.
`TestAFewSendersThatShareASlowClockDoNotOutvoteTheRest` shows it, and `TestRelaysWhoseAgentsShareAFastClockAreNotStopped` is the other side.

Counting requests would let a waiting sender win by its retries. Counting targets would let the fast agents of one relay stop its queue, as counting tenants [did](t1221-a-fast-agent-of-two-tenants-stops-a-relay.md).

It costs each live request a hash and a lock, which was not measured. Where most senders share one fast clock, they now get 503 for an hour before their 400. So do most relays, if they return at the same moment, each with a request of such a clock at the head of its queue.

## Two histories

One sender agrees with the nodes, and one is an hour ahead of them. In the first history the nodes and the first sender are slow, and the second must get 503. In the other the second is a relay whose queue begins with a fast agent's request, and must get 400, or its other agents' points stand behind that. The nodes see the same until they have answered 400.
`TestOneRightSenderBesideOneThatSharesASlowClockLosesNoPoint` is the marked test. The pair covers only a tie, and the first right sender's lost request.

## The second reader's verdict

An outside test of the fixes to the clocks read the two histories. Agreed for a tie, one sender against one: until the first 400 the nodes see the same requests, and a 503 that saves the right sender stops the relay, so a design can only choose how long to wait. It also covers the first right sender's lost request, but not right senders that are a majority behind one address (a 503 to one shows that the others keep coming, which one queue would not do), and the cases with no storable request or after an hour rest on the twins in judging-the-date.md.

## Whether it has a fix

Second reader, 2027-01-10. **The verdict stands.** It is a clear refusal, nothing is acknowledged, and it is Prometheus's own. A real Prometheus 3.16.0 answered 204 to a point 9 minutes ahead of its clock, and 400, "timestamp is too far in the future", to one 11 minutes ahead. It has no vote that could save the point.

A 503 for every such point would be right for slow nodes, but stops a relay's queue for good in the twin. More right senders behind one address are no proof either: a relay with several queues and several fast agents sends the same.

## What was tried

An outside review of f5a61808 overturned that verdict: a node could keep the refused samples in a bounded side store, still answer 400, and store them if its date were later corrected. Commit b1aa8d2a has that, with 16 MiB in memory. We took it back.

| History, with the nodes an hour slow | Got 400 | Stored after the correction |
|---|---|---|
| A few requests | 20 | 20 |
| One sender of 1,000 series, for an hour | 240,000 | 171,000 |
| The series is deleted before the correction | 20 | 20, which should be none |

It saves a sender's first request, but only if the clock is corrected without a restart. One small sender fills it in 43 minutes, and so does any agent whose clock is really fast. And it stores samples whose sender was told that they never would be, after deletions that should have covered them. Mending that takes a record on disk of each refused request's token and time, which the partitions would have to judge hours later. Even then the bound would leave the bug open.

Answering each new sender's first request with 503 would let more right senders be counted. But a single point from the future must get its 400 at once, so that was not built.
