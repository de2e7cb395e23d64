# W600: a flush that overtakes the announcement of its tags doubles a sum

Area: Queries, the UI and the commands

Harm: Wrong answers

Cause: Series that have ended

**This bug is open.**

## Known issue

If a Datadog Agent with `expected_tags_duration` is restarted with other tags, and its first flush is stored before their announcement, sums count its series twice until the flush after the announcement. That flush mends the past, but not what rules have recorded.

## The cause

It was found by reading, while [series were made to end by what is stored](../ending-by-what-is-stored.md). Until the announcement, the new tags look like any program's own, and a program's new tag ends no series.
An Agent announces as it starts, so this should take an announcement that has failed while the flush has not. No real Agent was run.

The Agent's own series could tell, since it is renamed by the same tags. But a new version, or a container's tags, rename it too.

## The tests

`TestAFlushThatOvertakesTheAnnouncementOfItsTagsDoublesNoSum` in `test/cluster` is marked as expected to fail. `TestTheNextFlushMendsOneThatHasOvertakenTheAnnouncementOfItsTags` passes.
