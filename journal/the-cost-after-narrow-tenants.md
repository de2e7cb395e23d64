# What do narrow tenants, rows and the cheaper request save together?

Date: 2027-01-10. Kind: record. Status: current.

Each has a page with its own gain: [narrow tenants](narrow-tenants.md), [rows](rows.md), [the request](the-cost-of-a-request.md) and [standing panels](standing-panels.md). These runs have all of them.

## A sixth of Harborlight

It ran on a machine of 32 cores that ran nothing else, alternately, three times each, with [the same command as before](where-the-time-goes-again.md#the-same-changes-on-one-machine).

| | 9bd76629 | f2904852 | Aim | With rows |
|---|---|---|---|---|
| Cores | **failed**, 11.17, 11.59 | 7.27, 7.05, 6.90 | 5.8 | 3.9 |
| GiB | 19.1, 18.7 | 14.8, 14.8, 14.8 | 16 | 12 |
| Dashboard p99, ms | 76, 62 | 38, 39, 34 | 33 | 25 |
| The same with a node killed | 54, 53 | 32, 29, 31 | | |
| Write p99, ms | 241, 214 | 169, 158, 159 | 140 | 100 |
| Pages' typical delay, s | 34, 33 | 39, 39, 47 | | |
| Seconds that the cores waited for their host | 2,691, 34, 7 | 135, 11, 6 | | |

No finished run had a wrong answer, or a false or missed page. The first run of 9bd76629 fell two minutes behind and was stopped, while its host withheld 5.6 cores. The last comparison lost a run of the new build in the same way, so that fault goes with the host.
Pages came 5 to 14 s later than on 9bd76629. They include those about dead hosts, which now wait for confirmation, but we have not separated the two.

## The irregular fleet, with TLS and tokens

An eighth of Harborlight ran in the same way, with no fault: `--scale 3.75 --rules 50000 --qps 188 --irregular --tls --tokens`. The benchmark of 9bd76629 lacks the last two flags, so the old build is c8a3432e, which has the lane.

| | c8a3432e | f2904852 |
|---|---|---|
| Cores | 7.60, 7.49, 7.28 | 6.49, 6.80, 6.16 |
| GiB | 18.3, 18.3, 18.4 | 14.7, 17.0, 15.3 |
| Dashboard p99, ms | 83, 63, 73 | 69, 71, 67 |
| Write p99, ms | 285, 245, 260 | 184, 198, 168 |
| Disk with logs, bytes a point and copy | 9.3 to 9.6 | **9.6 to 10.1** |
| Seconds that the cores waited for their host | 35, 23, 42 | 10, 2, 10 |

Dashboards show no gain. The old build waited longer for its host in every round, which may flatter the rest.

## A 24th, by stage

`make check-cost OLD=9bd76629` ran once on 218a78eb. The stages come from one node's profile, so the small ones are noise: with narrow tenants, nodes differ by up to 1.8 times.

| | 9bd76629 | 218a78eb |
|---|---|---|
| Cores | 3.66 | 2.62 |
| Of those, applying and the leader's lookup | 0.49 | 0.23 |
| HTTP, admission and the survey of senders | 0.70 | 0.35 |
| Scans | 0.40 | 0.18 |
| Rules; snapshots and sealing | 0.12; 0.03 | **0.18; 0.09** |
| GiB | 5.32 | 4.31 |
| Dashboard p99, ms | 34 | 32 |
| Write p99, ms | 106 | 91 |

## More garbage on a busy node

[Traces at full size](harborlight-with-real-traffic.md) showed that queues grow while the collector marks. So a node whose processors have been in demand for some seconds now lets up to four times its live heap gather, out of the first half of its `--memory`.
**Its gain by itself is not measured.** At full size with a zone dark, the collector took 3.7 cores before and 2.9 after, but the live heap had shrunk too. It is also why memory peaks higher on noisy hosts, which count as busy: 184 GiB in health, where the earlier run had 168.
