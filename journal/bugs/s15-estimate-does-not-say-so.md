# S15: an estimate did not say so to anyone who read it

Area: Queries, the UI and the commands

## How it showed

A target was down for 35 minutes. `tidemark query 'min_over_time(up[8d:20m])'` printed 1, with no remark. The true answer is 0.

## The cause

The only sign was `"resolution":"1h"` in the answer, which neither the command nor the UI read, and which Prometheus's clients ignore.

## The fix

An estimated answer has an entry in `infos`. The command prints it, Explore shows it as a note, and a panel says "an estimate". Many answers from downsampled points are exact, and get no such entry. The coordinator can tell which from its own tasks, so the protocol is as it was.

## The tests

`TestAnEstimateSaysSoToWhoeverReadsIt` in `test/cluster` is the first case, and `TestAnEstimateSaysSoOnThePages` in `test/e2e` looks at the UI. Both failed with the old program.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

We checked that raw answers, and exact ones from whole hours, do not claim to be estimates. By reading, the command dropped all notes from an incomplete answer, and now prints them.

A second reader ran the first case again, and it passed. They tried nothing further.
