# T295: 11,000 tenants on one core do not recover from a minute without the load balancer

Area: Tenants, strangers and overload

Harm: Lost pages

Cause: Overload and stalls

**A part of this bug is open.**

## Known issue

A nearly full cluster with thousands of tenants for each core can stay overloaded after a minute without the load balancer: its senders catch up, but its alerts do not, and writes then fall behind again. No test shows it yet.

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes; the control without the outage kept up in 2 of 2. One of those exited 2, for 16 failed writes, under a check that has since been relaxed.

1. `tidemark-lab bench` runs three nodes on one core, with 11,000 tenants, 110,000 rules and 42,000 points a second. They keep up: the senders are 2 s behind.
2. The load balancer is down for a minute.

Four minutes after its return, the oldest unsent point is still from the start of the outage. For 30 to 60 s at a time, no write is answered.

The first run was of the same benchmark without the script, and went on to its report. During the outage, with no writes at all, the nodes used more of the core than in health: 93%. In the next five minutes they stored 19,500 points a second, under half of what they had carried. None of 8 due pages had come at the end. No page was false, and no answer wrong.

These loads did recover on one core, in one run each: 6,000 tenants with 60,000 rules (65% busy), and 9,000 with 60,000 (87%, after 105 s). So the script's load is near the edge, and `TENANTS` may need changing on other processors. It exits 2 if the core cannot carry the load in health.

The script needs `tidemark-lab` beside `$TIDEMARK_BIN`, three cores, 8 GiB and eight minutes. Set `CORE` to one that nothing else uses.

## The cause

Every late tenant has holds, which each intake sent to each of its partitions, and again every second until they were committed. They took half of each node, and got the intakes taken for lost.

**The rule:** an overload ends when its cause does, so holding must cost less than the writes that it waits for.

## The fix

An overloaded intake sends a large heartbeat [in stages](../heartbeats-in-stages.md). That page has the options, the numbers and the cost. With 7,500 tenants the senders then caught up in 75 s, and without it not in 270 s.

`TestAnOverloadedIntakeSpreadsACrowdsHoldsAndLosesNone` in `heartbeat` fails without it. `TestAnIntakeThatIsLostDuringTheStagesIsAwaitedAgainAtOnce` and `TestOnlyALargeHeartbeatOfAnOverloadedIntakeIsSentInStages` guard the other sides.

## What is left

In that run, most tenants' alerts were still six minutes behind at the end. From 200 s after the outage writes fell behind again, by 73 s when the run ended.
That began as the rulers' watchdogs started to report thousands of delayed tenants, so their work is the first suspect. But we took no profile of it, and other tests shared the load generator's core.

The tester's script, with its 11,000 tenants, was not run again: on that day one core could not carry that load in health.

## In 0.6

An outside test of f5a61808 still had evaluations five minutes late at 89 and 97% busy. [Later runs](../after-an-outage.md) recovered from about 70%, and not from a cluster without a core to spare. There the nodes stored writes in vain, since those timed out afterwards. A busy node now admits only what it finishes in time, which `TestANodeThatIsTooSmallAdmitsOnlyWhatItFinishesInTime` covers.
**The outside test still fails with that,** in one run with 7,500 tenants on a core that was 79% busy. The senders caught up, to 6 s, and 213 writes were refused. But evaluations were up to 394 s late, and none of 13 pages had come 270 s after the outage. The host withheld nothing at first and 38% at the end, and we do not know when that began. So what is left is the catching up of rules, which no change here touched.
