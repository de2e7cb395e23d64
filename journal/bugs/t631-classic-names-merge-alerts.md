# T631: for an Alertmanager that refuses dots, alerts that differ only in `host.name` merge if they also have `host_name`

Area: Rules and the pager

## How it showed

An outside test of clients and connectors found it. Shown: 2 of 2 runs of the script, and once before it, with Debian's Alertmanager 0.25. The control, with another label's name, passed 1 of 1.

Two hosts, told apart by `host.name`, breach a rule that has the label `host_name`. Tidemark has two firing alerts. The Alertmanager has one, which names neither host.

## The cause

After a 400, `withClassicNames` escaped the names into one map, where the later one overwrote the earlier.

## The fix

The name that used to win keeps its place, so routes go as before. Each other gets a hash of its own name as a suffix. Joining the values would have changed the label that routes go by, and a count as the suffix would depend on the alert's other labels.

Two alerts still merge if they differ only in how one name is spelt, as `host.name="a"` and `host_name="a"` do. Telling those apart would rename every label with a dot.

## What it cost

Such an alert that fires across the upgrade gets a new label, and so pages once more.

## The test

`TestAlertsStayApartUnderClassicNames` in `internal/ruler/notify`.
