# T1323: a Datadog host's tag merges two of its series

Area: Queries, the UI and the commands

An outside test of senders found it. No release before 0.4.0 had it.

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

`TestAChangeOfTagsEndsNoSeriesThatItsRequestGoesOnWith` in `test/cluster`. `TestAHostsTagMergesNoneOfItsSeries` shows the rest.

## What ended it

[Host tags are a join](../host-tags-are-a-join.md) since 0.5.0, and the sections above describe 0.4.0. The two series are stored as they were sent, and the test checks their sum again. Hosts whose series are still stored with their tags are [U400](u400-tags-that-are-stored-in-series.md).
