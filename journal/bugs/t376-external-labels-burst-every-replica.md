# T376: one team's external labels take every node to twice `--memory` after a restart, and no tenant can create a series

Area: Tenants, strangers and overload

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

## The fix

**The rule:** what pages share in memory is multiplied neither by a snapshot nor by restoring it.

From cluster version 10 a snapshot has the labels once for each run of pages that share them. Restored pages share one copy, from a snapshot of either format.

We first bounded a team's `external_labels` to 2 KiB, which needs no new format. We took that back, since it refused settings that work today.

## What it costs

One field in the snapshot. Until an upgrade is finalized, a node still needs the memory of all the copies while it writes or reads one.

## The test

`TestASnapshotDoesNotMultiplyExternalLabels` in `partition/rulestate`.
