# G105: short outages that keep coming hold a tenant's alerts without end

Area: Late data

**This bug is open.**

## Known issue

Short outages that keep coming hold a tenant's alerts without end.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** other: pages are delayed without bound, though no sample is missing. A notice comes
- **Takes:** an ordinary fault, repeated: the majority is lost for some seconds, about once a minute, as when two nodes are in a crash loop
- **Promise:** "With one fault after another ... alerts wait for up to three retry horizons, plus any time in which most requests fail" (docs/guarantees.md, and docs/watermark.md; R31, R16). F520 knows of 310 s at most, for one node
- **Shown:** 3 of 3 runs, and by chance under mixed faults (seed 710402), where a watermark stood still for over 14 minutes. The control, with one node killed: 0 of 1

A host dies at 35 s. From 45 s on, two of three nodes are killed for 12 s in each minute. For the other 45 s every write is acknowledged at once, and the newest sample is 2 s old.

The watermark never moves again. At 510 s it is 480 s behind, where the manual allows about 400, and it loses a second each second. The dead host has not paged. In the control the lag stops at 241 s, and the page has come by 330 s.

With `KILLED=3 DOWN=2` the watermark moved once, and then stood again: 350 s behind at 510 s, and growing.

## The cause

Likely, from reading. `reachBack` (3 minutes) is meant to bound how far a run of failures holds the watermark. Two places pass on a ceiling without it:

- `passOnTroubles` (`internal/watermark/rough.go`) gives a shut span each trouble's whole `from`, "however long ago the trouble began".
- `beginning` (`internal/watermark/trouble.go`) gives an unread refusal the tenant's whole present ceiling.

So spans and refusals can hand the first fault's ceiling to each other for good. That the sender has since caught up ends nothing. In the mixed run, `/admin/tenants/st1/watermark` had a span that began at 1799603318 and held at 1799602694, while its neighbours held 195 s before their starts.

## The marked test

`TestShortOutagesThatKeepComingHoldForThreeHorizonsAndTheirOwnTime` plays that history with refusals of requests that were read. The watermark falls 540 s behind and stays there, where about 400 are promised. That is three horizons, the shut time, and `reachBack` on top, which each span inherits through the refusals. A hold without end needs unread refusals too, and the test has none.

No fix has been tried. To cut the inheritance would release a sender whose every retry has met an outage, so it needs the whole simulation behind it.
