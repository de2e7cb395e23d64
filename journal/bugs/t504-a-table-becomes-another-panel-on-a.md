# T504: a table becomes another panel on a dashboard

Area: Queries, the UI and the commands

**This bug is open.**

## Known issue

In the UI, a table becomes another panel on a dashboard. No test shows it yet.

## How it showed

An outside test of the UI in Chromium found it.

- Steps: Show `topk(3, …)` as a table, and add it to a dashboard
- Expected: The same three rows
- Got: Ten, since the panel is not instant. A heatmap's title likewise opens a line graph

## What has been tried

No fix has been tried yet.
