# T295: 11,000 tenants on one core do not recover from a minute without the load balancer

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

11,000 tenants on one core do not recover from a minute without the load balancer. It takes an ordinary fault, on a cluster that is nearly full (87% busy in the run that measured it). No test shows it yet.

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes; the control without the outage kept up in 2 of 2. One of those exited 2, for 16 failed writes, under a check that has since been relaxed.

1. `tidemark-lab bench` runs three nodes on one core, with 11,000 tenants, 110,000 rules and 42,000 points a second. They keep up: the senders are 2 s behind.
2. The load balancer is down for a minute.

Four minutes after its return, the oldest unsent point is still from the start of the outage. For 30 to 60 s at a time, no write is answered.

The first run was of the same benchmark without the script, and went on to its report. During the outage, with no writes at all, the nodes used more of the core than in health: 93%. In the next five minutes they stored 19,500 points a second, under half of what they had carried. None of 8 due pages had come at the end. No page was false, and no answer wrong.

These loads did recover on one core, in one run each: 6,000 tenants with 60,000 rules (65% busy), and 9,000 with 60,000 (87%, after 105 s). So the script's load is near the edge, and `TENANTS` may need changing on other processors. It exits 2 if the core cannot carry the load in health.

The script needs `tidemark-lab` beside `$TIDEMARK_BIN`, three cores, 8 GiB and eight minutes. Set `CORE` to one that nothing else uses.

## The cause, as the tester gave it

I took no profile. journal/thirty-thousand-tenants.md blames the holds, ticks and outlooks of each tenant. The cost of the outage itself fits that. The benchmark's 3,000 connections were all in use, as in that page's run.

## The same mistake elsewhere, and a fix that would end its whole kind

As that page proposes: when most tenants are held, keep one hold for all of them. Holding must cost a node less than the writes that it is waiting for.

## What has been tried

No fix has been tried yet.
