# W2051: on a full node, some groups never had an early pass

Area: Tenants, strangers and overload

## How it showed

The second reader of a ruler's test asked why [its last pages took two rounds](../changed-tests/waiting-that-gives-way.md), and made the round longer. Once a round of early passes took well over six minutes, some groups could go without one until the hold ended.
Their urgent rules still paged. A second alert of a firing rule, a reader of recorded series and `TidemarkSourceSilent` did not, and a hold can last two hours. No release had this.

## The causes

- A group had one more place for each 15 s that it was [put off](../waiting-gives-way.md), and all of them after six minutes. From then on it was meant to go by chance. But each group asks at its own phase of the interval, so the same ones came first each time.
- A group that was put off asked again only at its next window. With an interval of ten minutes, that put it off for ten minutes, however short the round.

## The fix

A group's places go by its wait as a part of the longest wait on the node, if that is over six minutes. The node keeps one number for it, which fades. A wait counts only as far as the group's next window is overdue, or one left from an earlier hold would be the longest.
A group that is put off asks again after 30 s at most.

We did not build a queue in order of arrival. Its first group may not ask for another 30 s, and the place would stand empty.

This is the longest time between two passes of a group with an interval of 30 s, in rounds. It comes from one run each of a model with the real admission, 2,000 groups and two hours of simulated time:

| A round takes | Before | After |
|---|---|---|
| 200 s | 1.5 | 1.4 |
| 6 minutes | 1.4 | 1.3 |
| 15 minutes | No pass at all | 1.4 |
| 30 minutes | No pass at all | 1.3 |

The model's passes all cost the same, which keeps the phases locked more than a real node would. So we also ran the whole ruler once, with 600 groups and a round of 15 minutes, and counted the pages of a second alert:

| Rounds after the breach | 1 | 1.25 | 1.5 | 2 | 5 |
|---|---|---|---|---|---|
| Before | 434 | 478 | 506 | 539 | 578 |
| After | 483 | 595 | 600 | | |

## The test

`TestNoGroupIsPutOffForMuchLongerThanARoundOfPasses`, in `internal/ruler`. It fails without any one of the three parts.
