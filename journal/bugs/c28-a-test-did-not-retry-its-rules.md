# C28: tests took a 503 for a refusal of their rules

Area: Checking the fixes

This was a bug of a function in `test/e2e`, and not of the server.

## How it showed

On cores that were far too crowded, `TestFromPrometheusToAPage` and `TestAnAlertOutlivesItsNodeAndItsCluster` failed as they set up their rules: "the catalog has no reachable majority; bring its nodes back, or try again".

## The cause

The nodes were starved, and the catalog had lost its leader. `putRules` asked once, though a 503 means that the client should try again.

## The fix

It tries again after a 503, as the tests of `test/cluster` do. Any other answer but 202 still fails at once.

## The tests

Those that set up rules in `test/e2e`.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

Only by the runs in [Running the tests again and again](../steady-tests.md).
