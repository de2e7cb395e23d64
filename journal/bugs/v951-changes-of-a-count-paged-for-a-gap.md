# V951: `changes` of a recorded count paged for a gap that was filled

Area: Rules and the pager

## How it showed

One of six hosts kept its points back for 75 s, unseen by a real node. Of 16 alerts on what rules recorded from them, `changes(hosts[1m]) > 0` paged.
So do `resets`, `increase`, `delta`, `deriv`, `predict_linear` and `stddev_over_time`, of a record or of a subquery.

## The cause

The table of what missing points can do to a function went by a raw series, whose values a gap does not move. But a gap moves a count down and up again, and these functions show just that.

## The fix

A move of their result, either way, now depends on any move of their subject. For a raw selector that changes nothing.
`histogram_quantile` of a sum of rates is still judged by the points that have come, as an average is.

`TestNoMoveOfACountPagesForAGapThatIsFilled` fails for all eight expressions without the fix. It also requires each page for a host that dies.
