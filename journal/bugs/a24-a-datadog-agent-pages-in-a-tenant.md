# A24: a Datadog Agent pages in a tenant that has set its own lateness

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**This bug is open** for an Agent's first flushes, and for a tenant's own retry horizon.

## Known issue

In a tenant that has set its own lateness under 30 s, a Datadog Agent's first StatsD samples can page, as can its backlog if the tenant has set a retry horizon under 180 s. In any other tenant, its first write makes all alerts 30 s later.

## How it showed

A review of the documents of 1a1dfa2e found it. The Agent's StatsD points arrive 10 to 25 s old. It raises its tenant's lateness, but never one that the tenant has chosen.

## The fix

A request of the Agent's that shows such points, within a bucket of the lateness, holds for the open bucket until the next flush. An Agent without old points holds nothing.

To overrule the tenant's setting was weighed. That delays every page by 30 s, also for a tenant whose Agents send no StatsD.

## The cost

In such a tenant, aggregates and alerts about missing data are as late as with a lateness of about 30 s.

## What is left

Nothing announces the first old points. And the wait after a failure that no intake sees goes by the tenant's horizon. A horizon for each source would mend that, and has not been tried.

## The tests

`TestAnAgentsNextFlushIsAwaitedUnderAnyLateness` tries every phase, and `TestAnAgentThatIsWellWithinTheLatenessHoldsNothing` the other side. `TestADatadogAgentsFirstPointsAreAwaitedInATenantWithItsOwnLateness` is marked.
