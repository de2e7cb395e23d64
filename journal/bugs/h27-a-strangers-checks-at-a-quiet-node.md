# H27: a stranger's health checks now and then make a quiet node seem deserted

Area: Late data

**This bug is fixed.** From cluster version 9 on, partitions [wait by sources](../waiting-by-sources.md). Health checks are no evidence any more. The rest of this page is about version 8 and before.

**It stayed open.**

## How it shows

The author of [F22](f22-a-direct-writer-hides-a-lost-intake.md)'s first fix suspected it, and a second reader played it through an intake's evidence. A stranger ended a run of health checks every three seconds, while the load balancer's went on. 1 to 32 tenants wrote at random, each every 2 to 45 s.
In 5 of 16 such runs of ten minutes the intake took itself for deserted, once each. That holds every tenant's alerts about missing data for one horizon, even with `--external-url`. It was not run on real processes.

A tenant need not wait for chance. In the simulation, one wrote to a node all the time and checked it, and stopped both for 6 s of every 48. The only other tenant wrote seldom, and was up to 49 s late most of the time. The holds did not add up.
`TestATenantThatStopsWithItsOwnHealthChecksHoldsNoOther` fails in 1 of its first 12 seeds, the eighth, which CI does not play. We traced it to this bug. The honest tenant writes twice a second to one of three nodes, and no write met the second node from 268.5 s to 275 s. That was just as the other tenant stopped its writes and checks. The load balancer's checks went on, but that node saw a checker stop together with all writes, and took itself for deserted. The test is unchanged.

## The cause

The sign of [F4](f4-balancer-lost-one-node.md) is that some checker stops together with all writes. Checks need no token, and at a quiet intake all writes are sometimes overdue by chance.

## The tests

`TestAStrangersHealthChecksDoNotMakeAQuietIntakeSeemDeserted` and `TestATenantCannotFeignThatAQuietNodeIsDeserted`, both marked.

## Why no rule on the node can mend it

In one history the checker that stopped is a stranger's, and the one that goes on is the load balancer's. In the other the first is the load balancer's, and the second is a supervisor's, such as a kubelet. The intake sees the same in both until the next write, and must hold before that.
Addresses do not settle it, since a load balancer may check from another address than its writes come from, and a stranger may check through it. A page may be late but never false, so the sign stays. A fix needs evidence from outside, such as a token on the checks.

## What failed

A prototype went by addresses all the same. It dropped the sign if every address that had written in the last hour had checkers of its own, and none of them was overdue. These are the signs in an intake's evidence, in one run each:

| Story | Now | Prototype |
|---|---|---|
| The stranger checks from an address of its own | 1 | 0 |
| The stranger checks through the load balancer | 1 | 1 |
| The load balancer really loses the node. Its writes have a supervisor's address, as after address translation, and its checks have another | 1 | 0 |

So it leaves the way by which a stranger is likeliest to come, and trades the other late page for a false one. It was not kept.

## How it was attacked

A second reader built that prototype against the proof, which held, and found that a tenant can give the sign at will.
