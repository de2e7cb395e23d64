# T1323: a Datadog host's tag merges two of its series

Area: Queries, the UI and the commands

An outside test of senders found it. No release before 0.4.0 had it.

## How it showed

A host had `env:prod`. Two programs sent `queue`, and one tagged it `env:prod` itself. Its 900 got 400. After the host changed to `env:staging`, `queue{env="prod"}` was empty though it had just been acknowledged.

## The cause

Adding a host's tags is not one-to-one, and [a change of them](t1184-a-change-of-host-tags-doubled-sums.md) ends the former labels whoever else has them.

**The rule:** two series that were sent apart never become one by our own renaming.

## The fix

A series that gets tags from its host also gets `__host_tags__`, which lists their keys. Taking those away gives back what was sent, so no two series meet, at one time or across a change. One that gets none has the labels that 1a1dfa2e gave it.

| What else we tried or weighed | Why not |
|---|---|
| A request ends no series that it also writes (71299c94) | It left the merge, and the ending across requests. It is removed. |
| A label on a series that repeats its host's tag | Fewer series get it. But a change of the tag hands one program's labels to the other. |
| A label only where two series of a request meet | An Agent cuts a flush into several requests, so the labels would come and go. |

## What it costs

One more label, which counts against `max_labels_per_series`. `ignoring(env)` and `without(env)` tell a series with its own `env` from one with its host's, unless they name `__host_tags__` too.

An Agent with a short `expected_tags_duration` sends its tags itself at first, and then stops. That renames its series, and a sum counts both for five minutes, as in 1a1dfa2e.

## The tests

`TestHostTagsNeitherMergeNorInvalidateAnySeries` in `intake/decode` tries every pair of some own tags and some host's tags. `TestAHostsTagMergesNoneOfItsSeries`, `TestTwoProgramsStayApartWhileTheirHostGainsChangesAndLosesATag` and `TestAChangeOfTagsEndsNoSeriesThatItsRequestGoesOnWith` are in `test/cluster`. [One test changed](../changed-tests/the-labels-that-a-host-gives.md).
