# Who votes on the date

Date: 2027-01-09. Status: current, but the intakes' following of senders that trail a leap [has been replaced](each-source-confirms-a-leap.md).

**Problem.** The cluster's time was that of most voices that a node heard, and senders were asked only before it went back.
So idle nodes outvoted the one that had senders ([T601](bugs/t601-idle-nodes-believe-a-wrong-step.md)), two intakes outvoted three storage nodes
([T602](bugs/t602-two-intakes-outvote-the-cluster.md)), and one sender outvoted all others ([A2](bugs/a2-current-points-get-400-while-most-nodes.md)).

**Invariant.** Neither a minority of the members' clocks, nor a step that all senders contradict, moves the cluster's time.

| The witness | Counts | Where |
|---|---|---|
| An intake's clock | One vote | `heartbeat/agreement.go` |
| Any other member's clock | One vote, for the running time only | `heartbeat/canvass.go` |
| An intake's senders | Before the clocks, against a step at an idle intake or a move back by over a minute | `heartbeat/canvass.go`, `isVouchedFor` |
| Senders that trail a leap which no clock resisted | Their tenant's watermark follows them | `heartbeat/trailing.go` |
| Senders that are too far ahead to be stored | One vote for each address | `intake/ahead/senders.go` |

## Options

All but the last two were weighed on paper.

| Option | Result |
|---|---|
| Every member votes for any time | Three storage nodes that start wrong would put the only intake out of service, where it used to serve. |
| A majority that leaps against senders is outvoted | It is then not ready, so a load balancer brings it no senders, and a true correction is never confirmed. |
| New fields in the ack | They need cluster version 10. The JSON of `heartbeat.time` serves at once. |
| The leap is *disputed* | Built and undone: one slow node [kept two corrected ones out of service](bugs/t1220-one-slow-node-shuts-out-two-right-ones.md). |
| The majority leaps, and watermarks follow the senders that trail | Chosen. Writes and rules go on, but a query that names no time finds no data. |

`TestNoClocksOutvoteTheSenders` has 3 to 5 nodes with random roles, of which two or more get a wrong clock by a step or by
restarts. Its oracle is the true time, which the senders keep.

## What failed first

Seeds 35, 56 and 79 restart the last right clock during a dispute. The leap then came with no freeze, since the restarts'
own freezes were dated by the old time, and expired in it. A leader now begins one in the tick that leaps.

## What is left

- Most nodes that restart with a fast clock move the time, whatever the senders say ([A33](bugs/a33-a-cluster-that-starts-with-its-clocks.md)).
- One sender that leaps with them confirms the date for all tenants ([T1223](bugs/t1223-one-agent-ends-the-trial-for-all-tenants.md)).
