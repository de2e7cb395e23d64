# T376: one team's external labels take every node to twice `--memory` after a restart, and no tenant can create a series

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

One team's external labels take every node to twice `--memory` after a restart, and no tenant can create a series. It takes a rare combination (but any team with `manage` can do it, within its limits), and a restart. No test shows it yet.

## How it showed

An outside test of 1a1dfa2e found it. Shown: 2 of 2 runs on real processes; the control, with short labels, passed 2 of 2. A run takes seven minutes.

Three nodes have `--memory 1GiB`.

1. A team sets 60 kB of `external_labels`, and gets 200.
2. 20,000 of its alerts fire. Five minutes pass, so each replica takes a snapshot. The nodes peak at 845 to 1,004 MiB.
3. The nodes are restarted in turn, with SIGTERM.

Each restarted node reaches 1,960 to 2,599 MiB. In the control they stay under 135.

From the second restart on, a neighbour's new series get 503 at every node: "a node is using 1024 of the 1024 MiB that --memory allows, and it creates no series for anyone". That was still so when the script ended, 25 s after the last restart.

With 20 kB of labels, in one run, the nodes reached 910 MiB and the neighbour could still write.

Under a container's memory limit, each start would presumably be killed. That was not run.

## The cause, as the tester gave it

By reading, and it fits the sizes. `Stamp` in internal/partition/rulestate/outbox.go gives all pages one shared slice of labels, so they cost little at first. `max_alert_state_bytes` does not bound them.

`Page.toProto` in snapshot.go writes the labels out for each page, and `Restore` gives each page its own copy. That is 20,000 times 60 kB, or 1.2 GB, on each node.

## The same mistake elsewhere, and a fix that would end its whole kind

A replica that is filled from a snapshot, as on a new node, should fare the same.

Keep each distinct stamp once, in memory and in snapshots, and charge it. Also bound `external_labels`: only the 64 KiB of a request does now. Test that a restored state takes no more memory than was charged for it.

## What has been tried

No fix has been tried yet.
