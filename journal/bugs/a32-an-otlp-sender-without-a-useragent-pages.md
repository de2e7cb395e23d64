# A32: an OTLP sender without a `User-Agent` pages for the gap of an outage

Area: Late data

Harm: False pages

**This bug is open.**

## Known issue

An OTLP sender without a `User-Agent` is no SDK, so the gap that Tidemark's own outage left pages. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: go by `telemetry.sdk.name`.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
