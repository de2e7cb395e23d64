# E171: a Datadog Agent's change of tags ends a live series of another sender

Area: Tenants, strangers and overload

Harm: Wrong answers

Cause: Samples on their way in

**This bug is open in part.**

## Known issue

A Datadog Agent's change of a tag can still end another sender's live series on that host until its next sample, if that sender stamps whole seconds, as Telegraf does, and a series that differs only in that tag begins just then.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** a rare combination: an Agent that adds its tags changes one, and another sender on that host has series with both values
- **Promise:** An acknowledged sample is returned by "every later query that covers" it (docs/guarantees.md). journal/ending-by-what-is-stored.md: series count "once at every time".
- **Shown:** 3 of 3 runs. The control, whose Agent keeps its tag, passed 1 of 1.

Two programs run on one host all along. Each sends `workers{host="h", color=...} 5` by remote write once a minute, half a minute apart, as blue and green. The host's Agent puts `color:blue` on its own series, and then `color:green`.

Tidemark writes a stale marker into the blue program's series, which has neither ended nor been renamed. `sum(workers)` is 5 and not 10 for 30 s, until that series' next sample. The answer has no warning, and the hole stays in the history. With slower senders it is longer.

## The cause

`endByPeriods` in internal/intake/restamped.go reads every series with the label `host`, whoever sent it. `series.end` in succession/succession.go takes two that differ only in the tag for twins. Its last case ends one at the other's next point, because "the stamps now merge" them. But stamps never apply to remote write, and this host has none. Sure.

## The same mistake elsewhere

`endByStored` does the same for a stamped host, and so can end OTLP's and Influx's series too (by reading). End only series that came through Datadog's routes, and use that last case only where stamps really merge two series.

## What has been fixed

A series was ended because stamps would merge it with a twin, whoever had sent it. That now applies only to the metrics that the request at hand has stored with stamps. `TestAnAgentsChangeOfTagsEndsNoSeriesOfAnotherSender` in `test/cluster` shows it.

A twin that began after a series' last point was also taken for its successor. An Agent sends only whole seconds, so series with other times are now spared, unless the request at hand has their metric. That covers remote write and OTLP. `TestAnotherSendersNewSeriesEndsNoneOfItsOwn` in `internal/intake/succession` shows it.

## What is left

Stored series do not say by which route they came, and the Agent's own series must answer for the other requests of its flush. `TestAnotherSenderOfWholeSecondsLosesNoSeriesToAnAgentsChange` is marked as expected to fail.
