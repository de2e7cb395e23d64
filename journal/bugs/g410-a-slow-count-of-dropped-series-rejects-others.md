# G410: a slow count of dropped series has others rejected

Area: Tenants, strangers and overload

## How it showed

`TestRequestsThatRaceForTheRoomOfDroppedSeriesAllGetIt` failed once on a starved machine, and we read the code for a refusal that rests on a guess. A test on fake time then showed one. It was not tried on real nodes.

A tenant at `max_series` drops a metric by a rule, and sends others. If its leaders took a second to list the dropped series, the others were refused for `max_series`. With `over_series_limit: reject` that was a 400, so they were lost.

## The cause

The quota owner has 400 ms to count the series and have dropped ones forgotten. A leader that did not answer in time counted as having none. The count that confirms a 400 includes dropped series, so it agreed.

## The fix

Before it refuses series for `max_series`, an intake asks the leaders of a tenant with such rules. If one still has dropped series, or does not say, the answer is 503 `unavailable`.

## The test

`TestNoSeriesIsRefusedForTheRoomOfDroppedOnesHoweverLongThoseTakeToFind` in `intake` gets 400 without the fix. It also requires the 400 once no dropped series is left.

## What it costs

One more call to the leaders for each refusal of a tenant that has such rules. While one of its partitions has no leader, it gets 503 in place of 400.
