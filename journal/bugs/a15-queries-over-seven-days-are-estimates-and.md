# A15: queries over seven days are estimates, and yet say that they are complete

Area: Queries, the UI and the commands

Harm: Wrong answers

**This bug is open.**

## Known issue

Queries over seven days or more are estimates by default, and yet `"complete": true`; only `infos` says so. Listings may name series with no point in the range.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: give a warning, or estimate only what would be refused.

## What has been tried

Nothing yet. It needs a fix, or two histories that leave the same evidence.

## The test

`TestAnEstimateThatMissesAnOutageDoesNotPassForExact` in `test/cluster` shows it. It has the estimate, and not the listings.
