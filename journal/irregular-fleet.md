# An irregular fleet for the benchmark

Date: 2027-01-08. Status: current.

**Problem.** In the benchmark's fleet nearly every request has the same series in the same order at one time. The next changes to the write path would remember just that, so they could gain much there and nothing for users. We wanted a second fleet that is at least as untidy as real traffic, and whose answers can still all be checked.

## What `--irregular` adds

| | Regular | Irregular |
|---|---|---|
| Hosts behind relays | 5%, all of the largest tenant | Half of every tenant's |
| A Prometheus as a relay | Whole scrapes, once a second | One to eight queues, each with every nth series, cut at 2,000 points |
| A Collector or Telegraf | One order | A target's series shuffled anew each time |
| Labels | Seven short ones | 70% of hosts have four of Kubernetes', and a third of those cAdvisor's `id` and `image` |
| Timestamps | Up to 41 ms late | Those with cAdvisor's labels are up to a third of an interval late |
| Churn | A tenth of the hosts every four hours | 30% every hour, and two in three of those end with stale markers |
| Failed scrapes | None | One in 20 of a tenth of the hosts, with stale markers |
| Gauges that use every bit | Three of a host's | Nearly all, on a third of the hosts |

A point is still a pure function of the seed, so the checker needs no history. An ended container is one more scrape of its own labels, with only stale markers, so the senders needed no code for it. The checker's arithmetic is tested against Prometheus's engine on both fleets.

## Against real traffic

A real Prometheus and a real vmagent scraped one node exporter under 40 addresses, with four labels of Kubernetes, for five minutes. The simulated fleets had 100,000 series and ran for 200 s. All wrote to the program that c8d7ca82 has in `lab/agents/calibrate`. Each row is one run. A *run* is the points of one target that lie together in a request.

| Sender | Points in a request | In a run | Bytes sent for a point | Label bytes | Points in a run that was seen before | Values unchanged | Steps equal to the last |
|---|---|---|---|---|---|---|---|
| Prometheus, one queue | 2,000 | 643 | 24.6 | 197 | 95% | 63% | 92% |
| Prometheus, eight queues | 1,495 | 111 | 29.5 | 197 | 95% | 63% | 92% |
| vmagent | 2,474 | 902 | 23.9 | 197 | 95% | 63% | 100% |
| Regular fleet | 62 | 60 | 38.8 | 169 | 92% | 24% | 37% |
| Irregular fleet | 88 | 49 | 47.5 | 339 | 45% | 22% | 27% |

So the irregular fleet is harder than these senders in every column. We had expected the real Prometheus to look the worst. But its targets never changed, and had 36,000 series in all, which is 18 requests exactly. So even its cuts repeated, which a real fleet's would not. The 95% is all that 20 scrapes allow.

## What it does not have

- A target has 60 series, where this node exporter has 900. A design that needs long runs looks worse here than it is. One that is slow on large targets would not show it.
- A failed scrape leaves `up` at 1, as if it were the agent's own, and none fails during a breach. Otherwise rules would fire and resolve rightly at moments that nobody has cued.
- All series of a scrape have one timestamp.
- It has only floats. `--format` sends the same series in another protocol, so its OTLP has only gauges, and no deltas.

## A first run

Three nodes on two shared cores took `--scale 0.03 --fill 10m --duration 100s`, once for each fleet. No answer was wrong, and no page false or missed. A point and copy took 15.7 bytes of disk with the logs, against 10.4. At that size the cores, 0.40 and 0.45, are mostly the nodes' idle cost and say nothing.
