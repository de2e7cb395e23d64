# What stops twice Harborlight, and does real traffic now survive a dark zone?

Date: 2027-01-10. Status: current.

**The questions, written before the machines were borrowed.** [Irregular senders with real rules](harborlight-with-real-traffic.md) overloaded the cluster once a zone was dark, mostly with work about waiting. That work has been cut, and tenants are narrow.
Does it hold now, and with TLS and tokens, which no full-size run has had? And do the same 24 machines carry twice Harborlight in health: 300 million series, 16 million points a second, 800,000 rules and 3,000 queries a second? One machine holds a sixth.

## The first two runs found one bug

Both were of b78e0704, and **both collapsed.**

| | Irregular, real rules, TLS and tokens | Twice Harborlight |
|---|---|---|
| How far it got | Health: 74 cores, 177 GiB, dashboards 23 ms typically and 313 at p99. With the zone dark 59 and 2,223, where the earlier run had 219 and a time-out | The nodes had 300 million series in 152 GiB. Most of the load's machines had filled and begun to send, and never caught up |
| Then | After the zone's return, heads grew until the kernel killed two nodes. 600 of 1,149 pages had not come seven minutes later, when we stopped it | Heads grew until the kernel killed six nodes. No rule or dashboard had run |
| Wrong answers, false pages | None of 713,637; none | |

The load's first machine ran out of memory in both, so the first column lacks the largest tenant's requests. The hosts withheld 10 to 16% of the cores.

The cause was [W1300](bugs/w1300-a-period-for-every-second-of-an-overload.md): once an intake held the partitions' clocks, they began a new head every second. No run on one machine had shown it, since a head's table is small there.

**The question for the next runs, written before the machines were borrowed again.** With that mended, do these two loads hold?
