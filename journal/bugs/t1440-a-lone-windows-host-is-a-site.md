# T1440: a lone Windows host is taken for several

Area: Late data

Harm: Lost pages

Cause: Hosts and sites

**This bug is open** for a scrape that is split into requests.

## Known issue

A host that is alone in its source can be taken for several if only some of its requests have a label such as `hostname` that differs from its `instance`, so its death sends `TidemarkSourceSilent` and pages two hours late. windows_exporter has one on `windows_os_hostname`. The same label on all its series avoids it.

## How it showed

An outside test of the fixes to late data found it, on real processes. It came from [the facts about machines](../one-host-or-many.md), and 1a1dfa2e paged on time. A lone host sent series like windows_exporter's, with `hostname` on one of them. It died, and was awaited.

## The cause

A system was known by a hash of all its series' names, so one more name on one metric made a second system.

## The fix

Each name is compared only with the last of its own kind. That costs one hint for each kind of name.

A request's number is still the sum of the names in its sample, which is older than those facts. So two requests differ if only one sample has that series. That was not changed, since partitions compare those numbers, and has been shown only in a unit test. The report's second case is [T1446](t1446-a-lone-host-with-two-exporters-is-awaited.md).

## The tests

`TestANameOnOneMetricMakesNoSecondSystem` failed before. `TestANameInOneOfAHostsRequestsMakesNoSecondHost` is marked.
