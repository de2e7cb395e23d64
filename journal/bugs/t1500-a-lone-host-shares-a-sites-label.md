# T1500: a lone host that shares a site's label counts as that site

Area: Late data

Harm: Lost pages

Cause: Hosts and sites

**This bug is open** for a host that dies as the site is cut, and for one that seems to be in company.

## Known issue

Without `X-Forwarded-For`, a lone host that shares a label such as `env` with a scraper waits with that site, for up to two hours, if it dies within about a minute of the site's cut. Commit 1a1dfa2e paged on time. It still counts as the site, whose cut then pages, if the label names a place, or if its requests name no machine or two in one job. `X-Tidemark-Source` avoids all that.

## How it showed

An outside test of the fixes found it, in 2 of 2 runs, and its control passed. While the lone host lived, all 12 hosts of the cut site paged. When it died, no page had come after 190 s. 1a1dfa2e sent that page on time.

## The cause

Any request with a known site's labels was that site's, although hosts of one environment or region need not share a link.

## The rule, and the fix

A label that names no place makes no site of hosts that come alone, and adds none to a site either. An intake remembers the machines that have come in one request with another of that origin. A request about any other machine stays in the common source.

## The cost

One hint for each machine. A scraper's hosts that always come alone no longer show that their site is heard, so it is missed by the pace of the others. They are awaited as strays ([T1321](t1321-each-node-must-find-a-site-by-itself.md)).

## Two histories

1. A scraper sends `a`, `b` and `c` together, and host `d` sends its own series. All have `env="prod"`. The scraper is cut off as `d` dies, which must page.
2. The scraper also scrapes `d`, at another moment of the interval, so that it comes alone. It is cut off, and nothing must page.

Without an address, the requests and the silence are the same. So `d` waits, with a notice, unless it is heard over 62 s after the site. No second reader has checked this yet.

## The tests

`TestAHostThatSharesOnlyAnEnvironmentIsNotOfItsSite` failed before. On three real nodes, the cut site no longer paged while the lone host lived. `TestALoneHostThatDiesAsASiteOfItsEnvironmentIsCutIsNotAwaited` is marked.
