# Even nodes from the start

Date: 2027-01-01. Status: current, but the tenants' widths [have been replaced](narrow-tenants.md), and so has [the handing over of all leaders for a minute](calm-in-trouble.md).

**Problem.** With [Harborlight on twelve machines](harborlight-at-half.md), the fullest node had 1.4 times the mean of series, and every write waits for its slowest leader. The largest tenant had 3.75 million series in each of 8 partitions.
The balancer's first move came after 20 minutes, and after an hour it would have resharded that tenant, which makes all its 30 million series again under 503s.

## How wide a large tenant should be

We placed Harborlight's 30,000 tenants on 512 partitions and twelve nodes, with the real layouts and the real planner, for 40 seeds. Each large tenant had a limit of 1.5 times its series.
A figure is the fullest node over the mean, as the median of the seeds and the worst.

| A partition for each so many of `max_series` | Widest tenant | Largest partition | Series, as placed | Series led, as placed | Series, once balanced | Copied for that |
|---|---|---|---|---|---|---|
| Always 8, as before | 8 | 4.5M | 1.28, 1.49 | 1.54, 2.02 | 1.04, 1.06 | 4.9% |
| 2 million | 23 | 2.5M | 1.17, 1.30 | 1.37, 1.66 | 1.04, 1.06 | 2.8% |
| **1 million** | 45 | 1.7M | 1.13, 1.23 | 1.25, 1.48 | 1.04, 1.05 | 1.6% |
| 250,000, as at the default limit | 180 | 0.9M | 1.07, 1.12 | 1.13, 1.22 | 1.05, 1.07 | 0.2% |

Two things surprised us. **Leaders were far less even than replicas,** since they were counted and not weighed. They are now weighed, and end within 1.06 of the mean. And a balancer that acts evens out any of these, so width matters
mostly for the size of one partition: its snapshots, its seals, and the one goroutine that applies its log. Every query searches each of its tenant's partitions, so we took the narrowest that keeps them near a million.

Other options, weighed by argument:

- *Choose a tenant's partitions by their load, and not by a hash.* Each tenant's list would have to be stored, which is a new format. It would save only the 1.6% that is copied.
- *Reshard whenever `max_series` is raised.* A limit is often raised only to have it out of the way, and a tenant is never narrowed. So a limit counts only when it creates the tenant, or once the tenant has outgrown the default limit,
  and only if the cluster's memory could hold it. A limit of a billion changes nothing.
- *Go by the series alone, and reshard at a few million.* Points are routed by their timestamps, so a tenant that begins with an import would put all its history on the old partitions, and then make every series again. It would also widen a tenant for good after one bad deploy.

A tenant without a limit of its own is still resharded the old way, late and at full cost.

## Why the balancer was slow

It smoothed each partition's *distance from the mean* over half an hour, starting from none. That keeps a burst from moving replicas, but it also took a new cluster to be even. So did each new leader of the catalog, whose first plan therefore undid its predecessor's.

Now it smooths the series themselves, over the time for which it has watched them, up to half an hour, and takes only their proportions. Those are right from the first poll. A burst in an old cluster is damped as before, and in a young one less.
An empty partition weighs as much as 10,000 series, where it used to be half of the mean load at any size.

On the twelve machines, the fullest node then had 1.05 times the mean by the time that the measuring began, at 100 million series. At 150 million it had 1.03 to 1.08.

## Leaders that came straight back

A node whose ticks run late [hands over its partitions](log-host.md#a-leader-doesnt-wait-for-its-own-disk). It got them back after five good seconds. But handing them over is what made those seconds good, so a node that was merely full went round in a circle, at 30 changes of leader a second.
Removing the hand-over would bring back the slow node that slows every write, by a factor of four when it was measured. So the node now waits a minute. In the test, whose node is late only while it leads, the circle took under 16 s.
