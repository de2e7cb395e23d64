# Two marked tests of Datadog's host tags

| Test | Change | Why |
|---|---|---|
| `TestTagsThatAreStoredInAHostsSeriesMergeNoneOfThem` | It demanded 202 for two gauges that a stamp makes alike. It now demands a 400 that names the way out, the same for gauges that take turns, both programs' counts, and 202 once the operator has taken that way | Both cannot be stored without renaming one ([U400](../bugs/u400-tags-that-are-stored-in-series.md#the-fix)) |
| `TestATagIsTheSameLabelWhetherASeriesOrItsHostHasIt` | Its flushes have `datadog.agent.running`, as an Agent's do. It also restarts the Agent, changes its tags, and retries | Without that series, its two points are also those of a second program that starts, whose sum is 100 ([T1480](../bugs/t1480-the-end-of-expected-tags-doubled-a-sum.md#the-second-fix)) |

## The second reader's verdict

**Both changes stand.** The first marked test demanded what cannot be had without renaming a stored series, and the new one demands a clear refusal, right counts and a way out that works.
The second old test's two points do have two readings, and the new one asks for the same sum in more cases.

But each flush of the new test is one request, and an Agent cuts a large flush into several, of which one has the sign. That case doubles a sum for one flush: [V953](../bugs/v953-a-request-before-the-agents-sign.md), with a marked test.
An Agent whose `expected_tags_duration` begins or ends three times in five minutes also passes for two writers, and some of its gauges get 400. That is [the stated limit](../../docs/sending.md#senders-that-would-share-a-series) for a process that keeps restarting.
