# The thresholds of resharding

c0ec766c starts a tenant [on one partition](../narrow-tenants.md), and changed when the balancer gives it more. Its three tests moved from `policy_test.go` to `widening_test.go` with the new numbers, and two were added.

| Threshold | Before | After |
|---|---|---|
| Too many series for a partition | Over 100,000, and a sixteenth of what a node holds for others | Over 250,000, and an eighth |
| The wait at the default `max_series` | 48 minutes, which followed from the excess | 48 minutes, which is a constant of its own |
| Having outgrown the default limit | Any excess. The test had 2.1 million | 5% more. The test has 2.2 million |
| A tenant on under eight partitions that is too much for them | | Does not wait |

Tests of the ruler and the simulation that had relied on the default of eight partitions now ask for as many as they had.

## The second reader's verdict

**The change stands. The tests were slightly weaker, and have been mended.** The old ones were not wrong: the product's rule changed, and [the manual](../../docs/operating.md#resharding-a-tenant) with it.
Each old case has a successor, and the burst is now a little harder: 20,000 series beyond the limit, on one partition, five times for 45 minutes. The tests that ask for their partitions keep their assertions.

We changed `widening.go` in 15 ways, one at a time: each constant up and down, and three of its conditions. The tests caught 12.

| What passed unnoticed | The old tests | Now |
|---|---|---|
| A wait of 90 minutes at the default limit, for 48 | By reading they held it, since it followed from the proportion that they checked | It must wait 47 minutes, and not 48 |
| "Under eight partitions" as under two | There was no such rule | Seven do not wait, and eight do |
| More partitions than the cluster has | They did not check that either | The tenant must get exactly all of them |

With those assertions all 15 fail. The manual's "over 2 million" left out the 5%, and is now 2.1 million.

Another reader checked those assertions. **They are stricter:** none was removed, and one that wanted any number of partitions now wants 512. They agree with the manual's table.
