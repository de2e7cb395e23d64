# C6: a cluster that starts on very little processor time refuses writes for most of a minute

**This bug is open.**

## How it shows

Three nodes shared one core with five busy loops, and 30,000 agents returned after a minute's outage. A small tenant stored nothing for 45 s, had no complete answer for 23 s, and waited up to 15.6 s for a refusal.

## The cause

A write waits until all its partitions have replayed their logs, elected a leader, and recorded a heartbeat. That work shares the processor evenly with thousands of requests that can only be refused. Also, a write's 9 seconds were counted from when its handler had read it, and left out its wait in the kernel.

## The test

`TestAClusterThatStartsOnLittleProcessorTimeStoresAWriteItHasTaken`, a slow test in `test/cluster`. It stops the nodes for nine tenths of the time, while 3,000 senders return. Without the senders, and with a sixth of the time, it passed.

## What was tried, and what is planned

The 9 seconds now count from when the kernel got the request's last bytes, which costs a system call for each write. `TestAWriteIsAnsweredWithinNineSecondsOfItsArrival` and `TestARequestsAgeCountsItsWaitToBeAccepted` cover that. In the first case, run again, the small tenant's slowest write took 10.0 s. But it stored nothing for 54 s, had no complete answer for 25 s, and other senders waited up to 16 s.

The plan is to let the logs start before the rush is served, for instance by accepting connections slowly until the partitions have leaders. That has not been tried. It must not hide from the heartbeats the senders that are kept waiting.
