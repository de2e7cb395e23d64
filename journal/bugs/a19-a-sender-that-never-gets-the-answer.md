# A19: a sender that never gets the answer to a stored request backs off, and pages

Area: Late data

Harm: False pages

**This bug is open.**

## Known issue

A sender that never gets the 2xx of a stored request backs off with newer points, and pages. The remedy offered is `lateness_seconds=40`. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: No fix if it is lost beyond a load balancer. Otherwise fixable: hold when the answer meets a reset or gets no TCP acknowledgement.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
