# T504: a table becomes another panel on a dashboard

Area: Queries, the UI and the commands

## How it showed

An outside test of the UI in Chromium found it.

- Steps: Show `topk(3, …)` as a table, and add it to a dashboard
- Expected: The same three rows
- Got: Ten, since the panel is not instant. A heatmap's title likewise opens a line graph

## The cause

Explore's table is an instant query. The panel that was made from it asked for the whole range, in which every host had been among the top three. The link back to Explore named no view.

## The fix

*A query keeps its meaning between Explore and a dashboard.* `newPanel` and `viewOf` translate both ways.

## The test

`TestAQueryLooksTheSameInExploreAndOnADashboard`.
