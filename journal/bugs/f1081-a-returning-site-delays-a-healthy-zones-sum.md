# F1081: a site that returns from a cut delays a healthy zone's sum, and no notice names it

Area: Late data

**This bug is open.**

## Known issue

An aggregate over other sites' series waits for two retry horizons, not one, if its evaluation is for the last 105 s of a site's cut. It can page up to about 200 s late, and `TidemarkSourceSilent` does not name it. The target is 110 s.

## How it shows

`real-uplink --seconds 120` failed with seed 1102000. The sum of zone a's errors breached 26 s into a cut of zone c's site, and paged 186 s later. The notice named five other rules. With a cut of 180 s, the same sum paged after 106 s. On 3650af9d the seed fails too, with 183 s.

## The cause

A silent source may have gained series that the sum would read. While other sources are heard, those are awaited for one horizon. But once the source is back, `addDoubts` awaits them again from the start of the cut, for a horizon after its return. A window that the first wait had not yet let go gets both.

## Why it is not mended

The returning senders deliver in no order, so a shorter wait could page for a new series that is only late. The notice could instead name such alerts, and last through the return. Neither has been tried.

## The test

`TestASourcesReturnDoesNotRenewTheWaitForUnseenSeries` is marked as failing.
