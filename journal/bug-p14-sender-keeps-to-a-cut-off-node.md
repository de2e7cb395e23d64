# P14: a sender that keeps to a node which is cut off pages after one horizon

**This bug is open.**

## How it shows

A sender had been using three nodes in turn. One was cut off from the other two, and the sender kept trying only that one, which answered 503. Its "no data" alert paged 97 s later. This was found together with [F9](bug-f9-split-by-rejection.md), which is fixed.

## The cause

Series that roam between nodes get one retry horizon, since their senders are taken to try another. Only the node that is cut off knows better, and it cannot reach any log.

## The test

`TestSendersThatKeepToANodeWhichIsCutOffAreAwaited`, in the simulation.

## What was tried

Nothing was built. Awaiting the roaming series that last came through that node would not do, since the sender's last write that succeeded may have gone through any. Awaiting every silent series would keep each host that dies during the loss of a node from paging.

What could work is to fetch that node's refusals over its port for clients, where a firewall leaves that open. That is a new, authenticated way between nodes.
