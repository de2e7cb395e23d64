# Stopping a node so that nobody notices

Date: 2027-01-01. Status: current, but the roll call after a stop has been replaced by [waiting by sources](waiting-by-sources.md).

**Problem.** A crash costs an election, failed writes, and [a freeze](late-data.md) of every tenant's alerts for 90 s. An upgrade restarts each node in turn, and should cost none of that.

The hard part is the watermark. A node's heartbeats claim that nobody who tried to reach it has been turned away unrecorded. So there must be no moment at which it still sends heartbeats and
no longer listens. The order that came out is this:

1. Fail `/-/ready`, and hand over the leaderships. Go on serving for 3 s, until load balancers have noticed.
2. Wait for the open writes, *with the listener open*.
3. Stop the heartbeats, and only then close the listener.
4. Say goodbye to the partitions, which then do not take the silence for a crash.

We got it wrong three times. The first two were found by [a probe](watermarks.md#senders-that-nobody-saw) and a test that compare the watermark with what senders still have, at a lateness of a few seconds. The default of 15 s hides such gaps.

| Mistake | The watermark was early by | Now |
|---|---|---|
| The listener closed at once, and the goodbye waited for a request that was stuck. | 10.7 s | The order above (d8261e3) |
| When all nodes stopped together, the balancer had nowhere to send, but they went on vouching through their 3 s of notice. | 0.5 and 1.6 s | The partitions' clock stops once all have given notice (d8261e3). |
| Keep-alives were switched off in step 1, at which Go closes all idle connections. A sender that was just reusing one failed unseen. | Not measured | Connections stay open, and each answer tells its client to close (0a3ed80). |

**Alerts still wait a little.** A sender with only this node's address is cut off by a clean stop too. [How long to wait for it](watermarks.md#a-clean-stop) is a decision of its own, and comes to about 25 s.
In four rolling restarts under `tidemark verify`, on three to six nodes, no write failed and no answer was marked. The longest delay of an alert was 41 to 42 s, against 16 in good health.

The other half is not to call a node ready too soon after its start, which [we also got wrong](membership.md#when-a-node-is-ready).
