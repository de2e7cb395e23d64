# A storm of notifications needs few plans

Date: 2027-01-10. Status: current.

A plan reads all of a tenant's alerts, and gave at most eight notifications for an integration. So 8,000 alerts in 2,000 groups took 250 plans or more, which was 77% of the node's time. Resolutions also went ahead of pages that nobody had had.

| Option | |
|---|---|
| A planner that keeps its groups between plans | Not built. A plan is a pure function of the state, which is why a failover loses nothing |
| More attempts at once | Not built. It would only load the receiver |
| A backlog | Chosen. A plan gives up to 512 more notifications, pages first. The runner sends them for eight times as long as the plan took, and 5 s at most |

A small tenant's plan takes under a millisecond, so its backlog is dropped at once and nothing changes for it. A new silence or configuration ends the backlog.

One node, 8,000 alerts that fire for a minute, grouped by host, to a webhook that answers at once. One run each, on three cores of a crowded machine, of which the node got 0.2 to 0.3.

| | Before | After |
|---|---|---|
| Notifications a second | About 15 | About 75 |
| Alerts paged | 1,899 after 260 s | All after 61 s, of which 25 passed before the first was due |
| Alerts resolved | 1,457 after 260 s | All after 111 s |

The old build ran while the cores were busier, so the ratio may be too high. A receiver that takes 300 ms still gets 26 a second at most, since eight attempts run at once.

## The cost

In a storm, news other than a silence waits up to 5 s for the next plan.
