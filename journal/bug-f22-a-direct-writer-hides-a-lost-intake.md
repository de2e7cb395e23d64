# F22: a direct writer hid that the load balancer had lost a node

**This bug is open in part:** see "What is left".

## How it showed

A second reader of [F4](bug-f4-balancer-lost-one-node.md) stopped an intake's health checks together with four of its five tenants. The fifth went on writing, as one does that bypasses the load balancer, and the intake saw no sign.
Requests that hang on their way to that node can then page, as they did in F4. In the simulation, a watermark passed points that were still on their way.

## The cause

An intake counted all its tenants as one for this sign, since it may see too little of each.

## The fix

It now also follows each tenant (`ingress/desertion.go`). It is a sign too if at least three fall silent with a checker, and they are at least twice as many as those that have written since. That is the majority which the observers ask for.
So one tenant with checks of its own cannot give this sign, as it could in [H19](bug-h19-a-tenant-that-feigns-an-outage.md). Checks that have stopped count once. There is no new format.

## The tests

`TestADirectWriterDoesNotHideThatTheBalancerHasLostAnIntake` is the first case, and `TestADirectWriterDoesNotHideThatRequestsHangOnTheirWayToANode` plays it in the simulation. Both fail without the fix, and so does `TestAnIntakeIsDesertedOnceAndOnlyByMostOfItsTenants`.
It was not run on real processes.

## What it cost

Taking a running node out of the load balancer now delays doubtful alerts by a horizon even if a tenant writes to it directly.
In a quiet cluster most tenants can be silent at one intake by chance, and a stranger's checks that stop just then cost a horizon. With 3 to 32 tenants that wrote at random, every 2 to 45 s, and one direct writer, such a silence came at most 4 times in 6 hours.

## What is left

The direct writers still hide the loss if fewer than three tenants stop at the intake, or fewer than twice as many as go on. A tenant that writes both ways counts as going on.
`TestADirectWriterDoesNotHideThatTwoTenantsHaveLostAnIntake` shows it, marked.

A fix may be possible: the intake could follow checks and writes by the address that they come from, and hold only the tenants that wrote from one which has stopped. That has not been built.

F4's own sign, in which all tenants count as one, is unchanged, and is much easier to meet by chance. In the same runs, not counting the direct writer, all writes were overdue up to 223 times in 6 hours.
So a stranger who keeps ending runs of health checks could often hold a cluster that quiet. We counted the silences, and did not play that through.

## What failed first

The observers take any three tenants that stop with a checker for a sign. That is too little at one intake, where a few of many tenants are always overdue: without the majority, a stranger's checks gave up to four signs in ten minutes.
`TestAStrangersHealthChecksDoNotMakeAnIntakeSeemDeserted` fails with that rule.

## How it was attacked

No second reader has attacked it yet.
