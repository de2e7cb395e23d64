# T1323: a Datadog host's tag merges two of its series

Area: Queries, the UI and the commands

Harm: Lost data

**Most of this bug is open.** An outside test of senders found it. No release before 0.4.0 had it.

## Known issue

Two Datadog series that differ only in a tag which their host also has become one, so one of their gauges gets 400. For ten minutes after that tag of the host changes, the renamed one also ends the other, unless they share a request. Give each program a tag of its own, or set `datadog_host_tags=false`.

## How it showed

A host had `env:prod`. Two programs sent `queue`, and one tagged it `env:prod` itself. Its 900 got 400. After the host changed to `env:staging`, `queue{env="prod"}` was empty though it had just been acknowledged.

## The cause

Adding a host's tags is not one-to-one, and [a change of them](t1184-a-change-of-host-tags-doubled-sums.md) ends the former labels whoever else has them.

## What has been done

A request no longer ends a series that it also writes under the same labels as before the change. We weighed two ways to keep the series apart.

| Option | Why not |
|---|---|
| A label that names the inherited keys | It is one-to-one. But an Agent with `expected_tags_duration` sends its tags itself at first and then stops, which would rename all its series unseen, and double their sums. Commit b642862c built it all the same. An outside test showed that false page (T1480) and two lost ones (T1481, T1482), so it is undone: a 400 is at least seen. |
| A label on a series that repeats its host's tag | The same. Also, a change of the tag hands one program's labels to the other. |

## The tests

`TestAChangeOfTagsEndsNoSeriesThatItsRequestGoesOnWith` in `test/cluster`. `TestAHostsTagMergesNoneOfItsSeries` is marked as expected to fail.
