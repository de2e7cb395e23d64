# E518: a short record can still page

Area: Late data

Harm: False pages

Cause: Gaps and waits in rules

**A part of this bug is open.**

## Known issue

After a gap of over `confirm_seconds` that nothing saw, a short record pages if the alert reads it over more than an hour, or with `@`. So it does if the recorder is slower than five minutes, reads itself or was just edited, or if the check is over a query limit.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** A rare combination
- **Promise:** R25
- **Source:** `journal/short-records.md`, "What it does not cover"

## What is left

[Recorders now wait](../late-samples.md), so a shorter gap leaves no short record. After a longer one the audit still has these limits.

## The test

`TestAShortRecordInALongRangePagesNobody` is an expected failure.
