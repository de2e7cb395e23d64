# A source with a name is always awaited

Date: 2027-01-10. Status: current.

A silent source was awaited only if its labels showed several hosts. A real Prometheus with one kubelet as its target, named in `X-Tidemark-Source` as the manual asks, was cut off for 150 s and paged falsely seven times ([U701](bugs/u701-a-cut-site-with-one-instance-pages.md)).

| Option | Outcome |
|---|---|
| Count two pods of one `instance` as two hosts | Tried earlier. A host that reports its pods has the very same labels, so it only moves the mistake |
| More rules about labels | Not tried. Each of the earlier ones has a bug of its own |
| Believe the name | Chosen. The sender has said that it is a source, and no labels are read |

An intake reports every request of a named source as being about several hosts. No format changes, so it holds as soon as the intakes are upgraded.
The search for a second source of a shared sum went with it, since it only served to let a lone named sender page. That ended [T700](bugs/t700-a-site-of-shared-deltas-is-not-awaited.md).

## The cost

- A lone host with a name of its own gets `TidemarkSourceSilent` after 105 s, and its own page only at a release or after two hours.
- Meanwhile the aggregates and records that read its series wait. All others did too, until [G205](bugs/g205-an-ended-named-host-delays-aggregates.md) was fixed.
- Such hosts no longer make room in a tenant's table of 1,024 sources while they are heard.
- A named sender of sums without a target that ends for good is awaited for as long as its tenant has any shared sum, even if it shared none.
