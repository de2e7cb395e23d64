# T830: a replica label made a panel of changing series 11 times slower

Area: Queries, the UI and the commands

## How it showed

In an outside test of the fix of [T201](t201-a-pair-shows-both-labels.md), one server with a replica label sent 10,000 series of 20 targets, which a deploy replaced once in the hour. An uncached `sum(mem)` of that hour took 235 to 250 ms, where it had taken 20.

## The cause

Each series that began or ended gathered and sorted all its target's sightings anew, and worked out the interval again for each point.

The broken rule: what belongs to a target is worked out once for the target.

## The fix

A target's series share one `pair.Scrapes`, unless one shows a scrape that the witnesses lack. It has each scrape's interval. If there is only one sender, nothing is worked out. The cache of witnesses held 64 periods, which 22 targets filled. It is now bounded by its sightings, to about 30 MiB for a read.

That panel now takes a median of 74 ms on four cores of a busy machine, so it is still slower than before T201. Each target still costs a search. `BenchmarkChangingTargets` has only two series for each, and took 30 ms for one half and 110 for a pair, in one run, against 76 to 88 and 121 to 142.

## The test

`TestATargetsChangingSeriesShareItsScrapes` bounds what each series allocates by half of one copy of its target's sightings.
