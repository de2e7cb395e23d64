# W600: a flush that overtook the announcement of its tags doubled a sum

Area: Queries, the UI and the commands

## How it showed

It was found by reading, while [series were made to end by what is stored](../ending-by-what-is-stored.md). If a Datadog Agent with `expected_tags_duration` was restarted with other tags, and its first flush was stored before their announcement, sums counted its series twice until the flush after the announcement. That flush mended the past, but not what rules had recorded.

## The cause

Until the announcement, the new tags looked like any program's own, and a program's new tag ends no series.

## The fix

The Agent's own series, `datadog.agent.running`, is renamed by the same tags, so its stored points give the periods that the catalog lacks. The same code then ends the twins.

We had rejected that because a new version, or a container's tags, rename it too. But nothing needs to tell those apart. No stamp is changed, and a series ends only if a twin begins that differs in just the tags that the Agent has gained or lost.

A request reads the Agent's series only if it has that series, and all its series of the host share a tag that is neither a stamp nor the Agent's version. So a healthy flush reads nothing. If the Agent has gained that tag, the request notes the time in the catalog, and is answered a second later. For ten minutes the host's other requests look too.

| Option | Why not |
|---|---|
| Answer 503 until the announcement has come | It may never come, and a bound only puts off the wrong sum |
| Take the shared tags for the announcement | A container's tags would be stamped on every series |
| No note in the catalog: the other requests look if they create a series | Built first. A host that goes back to its former tags creates none. With two more faults, below, it failed 6 of 96 seeds |

The first version also passed over a host that the same request stamped with its last announcement, and took an Agent that went back after one flush for two Agents with one name. Two must now take turns twice. Until then each can end the other's twins for one flush.

[W2102](w2102-a-late-part-of-an-unannounced-flush.md) has what happens where no note can be made. No real Agent was run.

## The tests

`TestEachSeriesCountsOnceThoughAnAgentFlushesBeforeItAnnounces` in `test/cluster` is the oracle, and passed 160 seeds. `TestOnlyTagsThatAnAgentGainsItselfEndASeriesBeforeTheirAnnouncement` has the other side.
