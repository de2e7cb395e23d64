# Fine print: the UI

The constants and rare cases behind [the manual's page](../../docs/ui.md), whose headings these follow.

## Explore

A query fetches 500 series at first. If there are more, the page says so and offers to fetch them, up to 8,000. **History** has your last 50 queries, which stay in your browser.

| In the address | Means |
|---|---|
| `tenant` | The tenant. The page fills in your token's. |
| `query`, `view` | Both may be repeated. A view is empty, `stacked`, `heatmap` or `table`. |
| `only-0`, `only-1`, … | The series that is picked in a query's legend |
| `range`, `step` | In seconds |
| `end` | In Unix seconds. Without it, the page follows the present. |

## Dashboards

Looking needs the `read` [scope](../../docs/security.md), and saving needs `dashboards`. A tenant's dashboards may take [`max_dashboard_bytes`](../../docs/reference.md#tenant-settings), which by default is some 35 very large ones, or 300 small ones.
They are in [backups](../../docs/backup.md), and are deleted with their tenant. While most of the nodes that keep them are down, they can be opened but not saved.

## Importing

| Kept | Left out, and listed |
|---|---|
| Graphs, heatmaps, stats, gauges, bar gauges and tables | Other panels, and transformations other than the joining, renaming and hiding of a table's columns |
| Rows, and repeats of rows and panels | Links and annotations |
| Query, custom, interval, constant and text variables | Ad hoc filters |
| Units, legends, stacking, thresholds of single numbers, and text for exact values | Second and logarithmic axes, thresholds on graphs, labels shown as values, and text for ranges or missing values |
| Overrides of name, colour, unit, stacking, fill, dashes, hiding and mirroring | Other overrides |

If your series get a point less often than every 15 seconds, say so in **Settings**, or rates over short ranges will be empty.

## The JSON

To keep dashboards in a repository, copy their JSON from **Settings**, and load it with the [API](../../docs/reference.md#dashboards):

    curl -X PUT --data-binary @fleet.json https://tidemark.example/api/v1/dashboards/fleet

This takes Tidemark's own JSON. [The demo's dashboard](../../lab/demo/dashboard.json) is an example, and [model.ts](../../web/src/dashboards/model.ts) explains every field. Only the UI converts the common JSON.

## Alerts

It judges the data as it is now, at the group's interval, but at no more than 172,800 times. It does not apply the rule's own labels, or the group's `query_offset`.
Saving changes only that rule, and keeps the comments in its group. If YAML aliases would carry the change to other rules, the rules that have aliases are written out in full, without their inner comments.
A change goes to the tenant that was shown when you asked for it, even if you pick another meanwhile.
