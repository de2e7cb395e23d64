# A14: what rules recorded under a wrong future date stays

Area: Rules and the pager

Harm: Wrong answers

**This bug is open.**

## Known issue

What rules recorded under a wrong future date stays, in place of the true values when that date comes. The time between is never evaluated. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: delete the rules' future points at the correction.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
