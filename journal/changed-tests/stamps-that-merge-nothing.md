# Two marked tests of Datadog's host tags

| Test | Change | Why |
|---|---|---|
| `TestTagsThatAreStoredInAHostsSeriesMergeNoneOfThem` | It demanded 202 for two gauges that a stamp makes alike. It now demands a 400 that names the way out, the same for gauges that take turns, both programs' counts, and 202 once the operator has taken that way | Both cannot be stored without renaming one ([U400](../bugs/u400-tags-that-are-stored-in-series.md#the-fix)) |
| `TestATagIsTheSameLabelWhetherASeriesOrItsHostHasIt` | Its flushes have `datadog.agent.running`, as an Agent's do. It also restarts the Agent, changes its tags, and retries | Without that series, its two points are also those of a second program that starts, whose sum is 100 ([T1480](../bugs/t1480-the-end-of-expected-tags-doubled-a-sum.md#the-second-fix)) |

## The second reader's verdict

Open.
