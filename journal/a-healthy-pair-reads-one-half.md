# Must a query read both halves of a healthy pair?

Date: 2027-01-10. Status: current.

**Problem.** After [the last round](cheap-pairs.md), reading was most of a pair's cost, and both halves were always read whole. An instant selector also read ten minutes of each, where one sender's reads a single point. VictoriaMetrics was faster on most queries of a pair.

**The invariant.** While the preferred half is *steady*, the answer is its own, whatever the others have sent. Steady means that its scrapes succeed, and that each gap is within 100 ms of the one before.

**What won.** That rule comes first in the choice for every step, so it is no shortcut that could disagree with a full read. A read takes the preferred half, counts the steps at which it is steady, and reads the other only for the steps after those. `TestTheHalvesThatAreNotReadWouldChangeNoStep` is the oracle. The false and lost pages of [the comparison](a-pair-keeps-its-pace.md#results) stayed the same to the last one, on all seven seeds.

We first meant to read all or nothing. But a live panel's last step often lacks the preferred half's newest point, which is still on its way, and such a series would have paid in full.
