# C6: a cluster that starts on very little processor time refuses writes for most of a minute

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

If nodes start with about a sixth of a core each while a large fleet returns, writes get 503 and answers are marked incomplete for up to a minute, and a 503 can take over 10 seconds. Nothing is lost. Give nodes [the cores that they need](../../docs/capacity.md), also at a start.

## How it shows

Three nodes shared one core with five busy loops, and 30,000 agents returned after a minute's outage. A small tenant stored nothing for 45 s, had no complete answer for 23 s, and waited up to 15.6 s for a refusal.

## The cause

A write waits until all its partitions have replayed their logs, elected a leader, and recorded a heartbeat. That work shares the processor evenly with thousands of requests that can only be refused. Also, a write's 9 seconds were counted from when its handler had read it, and left out its wait in the kernel.

## The test

`TestAClusterThatStartsOnLittleProcessorTimeStoresAWriteItHasTaken`, a slow test in `test/cluster`. It stops the nodes for nine tenths of the time, while 3,000 senders return. It fails only by chance. In one timing of that setting, the first write was stored 4.0 s after the start without the senders, and 8.2 s with them.

## What is fixed

The 9 seconds now count from when the kernel got the request's last bytes. `TestAWriteIsAnsweredWithinNineSecondsOfItsArrival` and `TestARequestsAgeCountsItsWaitToBeAccepted` cover that. In the first case, run again, the small tenant's slowest write took 10.0 s, and in a later run 12.6 s.

## What it cost

A system call for each write. The two attempts below were not kept.

## What failed

In two short profiles of a starting node, serving HTTP took about half of its time, and thousands of requests were waiting for locks. So two ways to keep the rush from the logs were built, and each was run once on the first case.

- **Writes wait at the door.** Until the intake is first ready, a write waits on one channel, unread, and takes no place in the scheduler.
- **Connections are accepted slowly.** While over 16 wait in the kernel, 20 a second are accepted, until the node's replicas have caught up.

| | The small tenant stored nothing for | Had no complete answer for | Slowest answer to any write | Backlog gone after |
|---|---|---|---|---|
| As it is | 43 s | 25 s | 13 s | 145 s |
| Writes wait at the door | 53 s | 25 s | 22 s | 165 s |
| Connections are accepted slowly | 47 s | 23 s | 30 s, the senders' timeout | 140 s |

None lost a point or paged falsely. The machine was crowded, so differences of a few seconds mean nothing.

The last row says the most. With the rush kept out, the first complete answer still took over 20 s. That seems to be what opening 512 replicas and electing their leaders takes on an eighteenth of a core. And the fleet's ordinary load needs nearly the whole core, of which the nodes have a sixth, so most writes must be refused for as long as that lasts.

[The controller](../admission.md) does not help either: the test failed three times of three, because a partition had not recorded the intake's heartbeats within 9 s. The controller holds back only admitted work, and here the time goes to the logs and to requests that wait for them.

What is left to try is a start that takes less processor time, or that opens first the partitions for which requests are waiting.
