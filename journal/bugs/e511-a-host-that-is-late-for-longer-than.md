# E511: a host that is late for longer than the confirmation pages

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**This bug is open.**

## Known issue

One host's own link is cut for over 105 s, or one sender is always later than the retry horizon. It pages, and its samples come afterwards.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** An ordinary fault
- **Promise:** B1
- **Source:** `README.md`, "Limits"; `docs/watermark.md`, assumptions 1 and 2

## The marked test

`TestAHostWhoseOwnLinkIsCutForFourMinutesDoesNotPage`, in `test/sim/alerts`. [A33](a33-a-cluster-that-starts-with-its-clocks.md) has the test of senders that are always late.
