# T1420: a drop rule that stood for seconds had old series refused for good

Area: Tenants, strangers and overload

Harm: Lost data

**A part of this bug is open.** An outside test of the fixes to the intake found it.

## Known issue

If new series need any of the room of dropped ones, all of those count as new once the drop rule is lifted, so those of a rejected metric or beyond its cap get 400. Under `max_series_per_metric`, any new series of a partly dropped metric does that. Lift the rejection or raise the cap too.

## How it showed

800 series of a rejected metric were dropped for 5 s under a limit of 1,000, and one other series was created. All 800 got 400 from then on. 1a1dfa2e stored them.

## The cause

The fix of [T371](t371-drop-rules-and-max-series.md) forgot all dropped series from three quarters of the limit on. **The rule:** a series loses its room only if another needs it.

## The fix

They are forgotten only for a request that does not fit beside them, which has the tenant counted again at once. Forgetting only as many as are needed would take a share for each partition, and is not built.

## The tests

`TestDroppedSeriesWhoseRoomNobodyNeededComeBack` in `test/cluster`. `TestOnlyAsManyDroppedSeriesLoseTheirRoomAsOthersNeeded` is marked as expected to fail.
