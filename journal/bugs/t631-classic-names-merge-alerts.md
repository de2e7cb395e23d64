# T631: for an Alertmanager that refuses dots, alerts that differ only in `host.name` merge if they also have `host_name`

Area: Rules and the pager

Harm: Lost pages

**This bug is open.**

## Known issue

For an Alertmanager that refuses dots, alerts that differ only in `host.name` merge if they also have `host_name`. It takes a rare combination.

## How it showed

An outside test of clients and connectors found it. Shown: 2 of 2 runs of the script, and once before it, with Debian's Alertmanager 0.25. The control, with another label's name, passed 1 of 1.

Two hosts, told apart by `host.name`, breach a rule that has the label `host_name`. Tidemark has two firing alerts. The Alertmanager has one, which names neither host.

## The cause, as the tester gave it

After a 400, `withClassicNames` in internal/ruler/notify/client.go escapes the names into one map, where the later one overwrites the earlier.

## The same mistake elsewhere, and a fix that would end its whole kind

T342 is another renaming that can collide. Make every renaming of an alert's labels one to one, by a suffix or by joining the values.

## What has been tried

No fix has been tried yet.

## The test

`TestAlertsStayApartUnderClassicNames` in `internal/ruler/notify` shows it. It checks the renaming, without an Alertmanager.
