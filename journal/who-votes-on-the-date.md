# No vote of clocks leaps against the senders

**Problem.** The cluster's time was that of most voices that a node heard, and senders were asked only before it went back.
So idle nodes outvoted the one that had senders ([T601](bugs/t601-idle-nodes-believe-a-wrong-step.md)), two intakes outvoted three storage nodes
([T602](bugs/t602-two-intakes-outvote-the-cluster.md)), and one sender outvoted all others ([A2](bugs/a2-current-points-get-400-while-most-nodes.md)).

**Invariant.** A wrong clock costs no point, hides none and pages nobody, while most of the witnesses that the cluster has contradict it.

| The witness | Counts | Where |
|---|---|---|
| An intake's clock | One vote | `heartbeat/agreement.go` |
| Any other member's clock | One vote, for the running time only | `heartbeat/canvass.go` |
| An intake's senders | Before the clocks, for a move of over a minute | `agreement.resistLeap`, `isVouchedFor` |
| Senders that trail a leap which no clock resisted | Their tenant's watermark follows them | `heartbeat/trailing.go` |
| Senders that are too far ahead to be stored | One vote for each tenant and address | `intake/ahead/senders.go` |

## Options

All but the last were weighed on paper.

| Option | Result |
|---|---|
| Every member votes for any time | Three storage nodes that start wrong would put the only intake out of service, where it used to serve. |
| A majority that leaps against senders is outvoted | It is then not ready, so a load balancer brings it no senders, and a true correction is never confirmed. |
| New fields in the ack | They need cluster version 10. The JSON of `heartbeat.time` serves at once. |
| The leap is *disputed* | Chosen. All nodes serve by the earlier time and reject nothing, as two that disagree always have. |

`TestNoClocksOutvoteTheSenders` has 3 to 5 nodes with random roles, of which two or more get a wrong clock by a step or by
restarts. Its oracle is the true time, which the senders keep.

## What failed first

A step of all clocks in an idle cluster had two trials in a row, as a step and then as a leap, and so took 20 minutes. The
leap's trial now counts from the step's.

Seeds 35, 56 and 79 restart the last right clock during a dispute. The leap then came with no freeze, since the restarts'
own freezes were dated by the old time, and expired in it. A leader now begins one in the tick that leaps.

## What is left

- A leap of under a minute still goes by the clocks alone, as does a split in which no time has a majority.
- While as many intakes' senders keep the old time as have the new, a true correction waits, and alerts are late by its size.
- Lines without a timestamp get 503 at an intake whose leap is disputed. With no other senders that lasts ten minutes.
