# T1420: a drop rule that stood for seconds had old series refused for good

Area: Tenants, strangers and overload

**Fixed.**

## What was wrong

If new series need any of the room of dropped ones, all of those count as new once the drop rule is lifted, so those of a rejected metric or beyond its cap get 400. Under `max_series_per_metric`, any new series of a partly dropped metric does that. Lift the rejection or raise the cap too.

## How it showed

800 series of a rejected metric were dropped for 5 s under a limit of 1,000, and one other series was created. All 800 got 400 from then on. 1a1dfa2e stored them.

## The cause

The fix of [T371](t371-drop-rules-and-max-series.md) forgot all dropped series from three quarters of the limit on. **The rule:** a series loses its room only if another needs it.

## The first fix

They are forgotten only for a request that does not fit beside them, which has the tenant counted again at once. Forgetting only as many as are needed would take a share for each partition, and was not built at first.

## The tests

`TestDroppedSeriesWhoseRoomNobodyNeededComeBack` in `test/cluster`.

## What fixed the rest

From cluster version 11, the owner of a tenant's quota asks the leaders how many dropped series each has, and then tells each how many to spare, in proportion. Only as many are forgotten as the request lacks room for. A leader keeps its list of dropped series for a few seconds, so a burst that asks again and again does not search the index each time. Under `max_series_per_metric` the same is done for one metric, in the background, down to the room that its other series leave.

Our first version judged a release by the fall in active series. Series that were created between the quota's count and the leaders' hid some of it, and a request was refused the room that had just been made. It now counts what the leaders have let go, and `TestRequestsThatRaceForTheRoomOfDroppedSeriesAllGetIt` failed 5 times of 5 without that.

The census says how many to spare, and not how many to forget, so that asking twice does no harm.

`TestOnlyAsManyDroppedSeriesLoseTheirRoomAsOthersNeeded` and `TestOnlyAsManyDroppedSeriesOfAMetricLoseTheirRoomAsItsOthersNeeded` in `test/cluster` want exactly 75 of 80 series back, where 25 new ones shared a limit of 100 with them.
