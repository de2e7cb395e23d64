# A32: an OTLP sender without a `User-Agent` pages for the gap of an outage

Area: Late data

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: go by `telemetry.sdk.name`.

## The cause

An SDK was known only by its `User-Agent`, which a proxy may strip.

## The fix

Without that header, the resource attribute `telemetry.sdk.name` decides. We first took every sender without the header for an SDK. But a script that keeps its points often has none, and the true pages of its hosts would have become reports.

A Collector whose header is stripped passes for an SDK if it relays one.

## The test

`TestAnSDKWithoutAUserAgentIsKnownByItsResource` kills a real node. The sender that names no SDK still pages.
