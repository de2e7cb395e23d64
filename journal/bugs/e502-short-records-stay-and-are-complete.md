# E502: what is recorded while a host is late stays wrong for good, and is called complete

Area: Late data

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** an ordinary fault: one host's samples come 60 s late. Default settings
- **Promise:** "Otherwise the result is explicitly marked incomplete, never silently short" (the brief).
- **Shown:** 3 of 3 runs, two of them with an earlier script. Control: 0 of 3.

A recorded total that is 12 throughout reads 2 for the gap, minutes after all samples have come. The answer is complete, and has no warning.

## The cause

Sure, and by design: `journal/short-records.md`. A recorder never waits for a gap, and its first value stays.

## The same mistake elsewhere

The audit that keeps such records from paging has E223, E231, E250, E251 and E518.

## The fix

Recorders wait for a young gap. After a longer one, [a look](../late-samples.md#look-again) compares the records with what their rule gives now, and the catalog marks those that differ, with the records that are made from them.

## The test

`TestSendersThatAreLateWithinTheirConfirmationChangeNoPageAndNoRecord`, which generates its expressions, `TestRecordsOfALongGapAreMarkedAndPageNoLaterReader`, and on real nodes `TestABreachAmongLatePointsPagesAndTheirRecordsAreMarked`.
