# H7: a relapse ended the wait

Area: Late data

## How it showed

After a long absence a node was back for seconds, and failed again, while its sender was in its backoff. The watermark passed points that had not been delivered.

## The cause

A second loss kept the first for 20 minutes at most, and the first was forgotten after an hour.

## The fix

The loss of stranded series is extended by any later loss of the same node, for as long as that holds, and is remembered as long. The second loss takes over the first one's series.

## The tests

`TestARelapseDoesNotEndALongWait` in the simulation. It fails on 18c2b0d, and passes now.

## What it cost

If a node keeps crashing after an absence of over a minute, its senders' tenants keep their wide alerts waiting until it has stayed up for a horizon.

## What failed first

Nothing.

## How it was attacked

The test has a long first absence, and a second of over an hour.

A second reader ran the test that first showed it again, as it was written, and it passes. Beyond that the fix was only read, and nothing was found.
