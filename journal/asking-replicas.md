# Six ways to ask several replicas, and then one

Date: 2027-01-01. Status: current.

**Problem.** Reading the code through, the same loop kept turning up: group some partitions by node, call each node once, merge the answers, and decide when to stop. Each copy had
been written for its own question, and they had drifted apart where it matters most, in what a silent node costs.

| Question | Asked | A paused node cost |
|---|---|---|
| A tenant's watermark | One replica, then all | 100 ms |
| Why it is held; how far a rule group is | All | 250 to 300 ms |
| To release a hold | All, again and again | Nothing, once the leader had answered |
| A tenant's series, for its limit | One, then another, remembering who had failed | 200 ms in every 10 s |
| A metric's description | One after another | **2 s, every time** |
| To note a refusal at an intake | One after another | **1 s, every time** |

The last two broke the promise that one stalled node slows no read, and nobody had chosen that. All six are in the parent of 35fb4f8.

**What they have in common** is less a loop than a judgement about each item: nothing is *known* yet, something is known that will do, or the matter is *settled*. Every rule for stopping above is
"all settled, or all known and a little patience spent, or nobody left to answer". `peer/canvass` is that rule, with a hedge in front. A caller says how to ask, how to merge, and how an item stands.

**What was left out.** The read path's probe and fan-out look alike, and stay apart. A probe is shared between queries and may never join one that has left; a fan-out's reply is a sum that must count exactly once. Folding those in would have made
every simple caller pay for them. A claim on a tenant's limits also stays sequential, because it is the one question that must not be asked twice.

Counting series lost its memory of who had failed. A paused node now costs each count 25 ms, at most once a second, in place of 200 ms now and then.
