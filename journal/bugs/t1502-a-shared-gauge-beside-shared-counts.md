# T1502: a shared gauge beside shared counts

Area: Late data

Harm: False pages

**This bug is open.**

## Known issue

If two sources send only shared counts and a gauge without a host that both write, a cut one is not awaited, and a low sum pages. No test shows it yet.

## How it showed

An outside test of the fixes found it, in 2 of 2 runs, and its control passed. Without the gauge, the source was awaited.

No fix has been tried.
