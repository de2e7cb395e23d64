# T1100: a running recorder with a default stopped when it was given a new input

Area: Rules and the pager

An outside test of the fixes to the rules found it, on real processes. The fix of [T900](t900-a-refactored-recorder-paged-falsely.md) caused it, and no release had it.

## How it showed

One `rules apply` added a group that records `extra` every five minutes, and edited a recorder from `errors` to `errors unless on (host) extra`. The rule recorded nothing more, and a breach of 25 s never paged. `sum(errors or extra) or vector(0)` did the same.

## The cause

The whole rule was passed over for one selector with a default, although it still read its old input. That is [T803](t803-an-edited-recorder-stopped-recording.md) again.

The rule that was broken: no true page is given up to prevent a false one.

## The fix

A running recorder is passed over only if the new input is its only selector. That reopens T900 for the others.

## The test

`TestARecorderWithADefaultStillSeesItsOldInputBesideANewOne` in `internal/ruler`.
