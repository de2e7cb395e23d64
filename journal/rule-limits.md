# What a tenant's rules may cost

Date: 2027-01-01. Status: current, but leaving out series that other rules read has been replaced by [owing the window](owed-windows.md).

**Problem.** Outside tests killed a node with 64 invalid groups posted at once, and again with 100 valid groups that held 911 MiB.
A rule with `{{ $value }}` in a label made 4.1 million `ALERTS` series for a tenant whose `max_series` was 5,000.
There were limits on one group's text and on the number of rules, but none on anything that a node runs out of.

All numbers here are from a shared machine, so the times are rough.

## Parsing one group

We wrote some thirty shapes of group, each of which repeats one part up to the 1 MiB that a group may have (`internal/alert/rule/size_test.go`).

| A megabyte of | Before (b60e70b) | After |
|---|---|---|
| One key, repeated | Out of memory at 6 GB | Refused in 0.2 s |
| Unknown keys | Refused in 17 s | Refused in 0.1 s |
| Labels of one rule | Over 40 s | Refused in 0.2 s |
| Aliases of a 400 kB name | Over 40 s | Refused in 0.1 s |
| Sums of 2,400 terms | Accepted in 12 s, and holds 254 MB | Refused in 1.1 s |
| Matchers like `=~"[a-p][a-p]"` | Accepted in 10 s, and holds 1,330 MB | Refused in 0.4 s |
| Ordinary rules | Accepted in 1.0 s, and holds 12.7 MB | Accepted in 0.8 s, and charged 18.4 MB |

The YAML library compares each key of a mapping with every other, and words an error for each equal pair. So the tree is now checked before it is decoded.
Prometheus turns a matcher of ten characters into a table of 256 strings. So text is no measure of memory: the same megabyte holds 13 MB or 1,330.

- **A formula** over terms, matchers and labels was the first plan. It would have needed a case for each such table, now and in the libraries' later versions, so it was not built.
- **Measuring the heap** around a parse says nothing on a busy node.
- **Walking the parsed rule by reflection** is what runs. The test compares its estimate with the live heap for each shape. The first version was wrong twice: a map's spare room is invisible
  (1,184 kB held, 338 charged, for an alternative repeated 1,000 times), and the smallest allocations are rounded up further under the race detector.

The node that takes a group stores the estimate with it, and the catalog adds them up as it applies the change, so two nodes can't both spend the last of `max_rule_bytes`.
The default of 256 MiB is a compromise. 40,000 rules of a heavy ordinary kind are charged 246 MB, and loaded into one node of 1 GiB in 17 s, with 506 MiB resident at most.
When plans later grew to hold joins, the same rules came to 269 MB under the race detector, so the default is now 320 MiB.
A hostile tenant that uses it all took a node of 512 MiB to 414. 420,000 small rules of 30,000 tenants, evaluated every ten minutes, loaded into one node in 63 s, with 1,384 MiB resident at most.

Testing the shapes at a tenth of the size found one that the full size hid. A template among the group's labels was compiled for each rule, and allocated 4.6 GB under the race detector. Templates are now compiled once for each group.

Reading the code turned up three more ways to the same end. The catalog kept its last 16,384 changes whatever their size, so replacing one large group over and over filled a node.
Listing the rules held all of them, parsed, for each request. And groups that all read each other had a quadratic table of feeders, 21 MB for 1,000 groups, which was searched anew for each pair.

## Series

`ALERTS` used to be exempt from `max_series`, so that a tenant at its limit would keep its pages. Simply removing the exemption has two faults. A runaway rule would take all the room, the tenant's senders would be refused,
and that holds the watermark, so every page would wait. And a rule that reads a series which was left out misses a breach, or sees an absence that is not real.

Pages come from the ledger and not from `ALERTS`, so most of those series are only history. Each new series therefore has [a ceiling of its own](../docs/rules.md#series), by what depends on it.
A stale marker for a series that was left out would have created that series, so markers have the lowest ceiling.

We first meant to recognise a runaway rule by its turnover. That fails when the rule runs more often than its data changes, since it then looks steady in most windows. The label's template is inspected instead.
A rule that gets its churn from `count_values` is not recognised, and stops at 90% like other history, or a tenth over if a rule reads it.

Series that rules read are still left out once the tenant is a tenth over. We considered silencing their readers then. But one missing series would silence an alert on all the others, for as long as the tenant stays over, so at first the README listed it as a limit instead.
That was the wrong trade: the alerts were then false or missed without a word. [They are now held](second-attack.md#alerts-on-series-that-were-left-out), and say so.

## State

With `keep_firing_for`, or with an Alertmanager that is down, such a rule also grows the ledger without end. Failing the whole rule would lose its true pages, and one limit for the tenant would let it starve the other rules.
So a rule may hold only as much as it leaves free, as tenants do [elsewhere](limits.md). That alone is not enough, because nobody gives room back and each further runaway rule halves what is left. The last quarter is kept for small rules.
In the test, eight such rules reach 16 MB without the limit, and stay under 2 MiB with it while a ninth pages.

The limit is for each partition, since only there can it be checked without asking other nodes. With 40 runaway rules over 5,000 series, a node of 1 GiB stayed at 875 MiB, and another tenant's rules stayed on time.
Then six requests for the list of alerts took it to 2,448 MiB, and got no list. A node now lists 8 MiB of alerts at most, and says how many it left out, and the same test peaks at 904 MiB.
