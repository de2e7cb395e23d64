# V301: a series with its own value for a host's tag is renamed when the Agent stops adding that

Area: Queries, the UI and the commands

**This bug is fixed,** once the upgrade is finalized. It gave wrong answers, though it was listed under false pages.

## How it showed

When a Datadog Agent's `expected_tags_duration` ends, a series that has its own other value for one of the host's tags is renamed, and sums count it twice for five minutes. So is one that repeats some of those tags, when the Agent is first given that setting.

## The cause

It was found by reading, during the second fix of [T1480](t1480-the-end-of-expected-tags-doubled-a-sum.md). Release 0.4.0 has the first half too. The series is stored with `env="prod,test"` while the Agent adds `env:prod`, and with its own `env="test"` afterwards.
To drop the Agent's value would rename what an Agent that always adds its tags has stored. It could be done for hosts that are stamped from now on.

## The fix

The series [keeps both values](../ending-by-what-is-stored.md) when the Agent stops adding its own, and a series that repeats some tags is ended by what is stored. The test is `TestTheEndOfAnAgentsTagsRenamesNoSeriesThatHasAnotherValueForOne` in `test/cluster`.
