# F531: a few points that got through a cut passed for a whole series

Area: Late data

## How it showed

Seed 5300033 of `TestCutSources` had a false page. A pod was born in a site that was cut off. The link came back for five seconds, and four of its eight points got through. Their steps were 10, 15 and 10 s, where the pod wrote every 5 s.

## The cause

Two steps of three agreed, so the series counted as regular, with no hole in its first step. With three points it would have counted as irregular, and that hole would have been given up after a horizon, since "the sender has gone on". A silent source has not.

## The fix

While its source is silent, a series that had shown no interval before the silence stops where the source's watermark does. Its sender is awaited anyway, so this withholds little more.

A series that is lost with a zone, or belongs to one of over 64 silent sources, has no trouble that names its source. For it this is still the eighth assumption of [the promise](../../docs/watermark.md#what-the-promise-assumes).

## The tests

`TestASampleOfASilentSourcesPointsShowsNoInterval` fails without the fix, and the seed passes with it.
