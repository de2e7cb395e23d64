# P14: a sender that kept to a node which was cut off paged after one horizon

## How it showed

A sender had been using three nodes in turn. One was cut off from the other two, and the sender kept trying only that one, which answered 503. Its "no data" alert paged 97 s later. This was found together with [F9](bug-f9-split-by-rejection.md).

## The cause

Series that roam between nodes got one retry horizon, since their senders were taken to try another. Only the node that is cut off knows better, and it cannot reach any log.

## The fix

The wait for stranded series no longer asks how a sender chooses its nodes. Any series that stopped with the loss, and has been silent since without a stale marker, is stranded, through whichever node it last came.
"With the loss" is from 62 s before it to 8 s after. The wait is the one from [F2](bug-f2-waits-ended-on-a-timer.md), and ends as that does. The same rule mends [F14](bug-f14-failure-at-every-try.md), and a sender that was lately pointed at the node.

We did not build what this page first suggested, which was to ask the node over its port for clients. The story's firewall rejects that port too, so the node looks just like a process that has died.

A sender that gets round the node at first, and keeps to it only later, is not covered. That is [F17](bug-f17-sender-keeps-to-a-lost-node-later.md).

## The tests

`TestSendersThatKeepToANodeWhichIsCutOffAreAwaited`, in the simulation, was marked as failing, and passes now. The scenarios in `patient` show where the wait begins and ends.

We ran the story `late-split` on real processes again, with seed 1. The program of 16d2cac paged after 97 s, and the fixed one paged nobody.

## What it cost

Availability of pages, at cluster version 4. A host that dies together with a node now pages only when that node is back, ten minutes after its removal, or on a release, also behind a load balancer. Its tenant's wide aggregates and absences wait as long, and `TidemarkAlertsDelayed` says so.
One pod that ends in that minute without a stale marker has the same effect, so a large tenant whose senders send no markers should expect it at every loss.

In the simulation's `node-and-hosts-lost`, a node and a third of the hosts are dead for 12 minutes. The alerts that have to wait for those hosts took 590 s at the median, and 820 s at most. No doubtful page took over 103 s before.
Alerts whose series had arrived still took 17 s, and the other doubtful ones 125 s at the 99th percentile. [Some checks were replaced](changed-fault-tests.md#series-that-stop-with-a-lost-node).

Each replica counts its series four times at a loss, also at a restart, and five times every 10 s while it waits. It was once. Snapshots have two new fields.

## What failed first

At first the last horizon after the node's return held as much as an ordinary loss. That delayed every host that had missed a scrape during the outage, by up to 100 s. It now does so only if some of the series know no other node.

## How it was attacked

No second reader has attacked it yet.
