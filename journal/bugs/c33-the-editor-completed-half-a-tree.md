# C33: on a busy machine, the query editor offered no completion

Area: Checking the fixes

## How it showed

On crowded cores, `TestThePagesShowATenantAndKeepItsLabelsHarmless` once typed `cpu.load{host.n`, and waited in vain for the editor to offer `host.name`.

## The cause

After a key, CodeMirror parses for at most 20 ms by the wall clock, and leaves the rest until the browser is idle. Completion begins 100 ms after the key, with whatever tree there is.
If the browser had lost the processor during those 20 ms, the tree ended before the cursor, so nothing was offered. The finished tree does not start completion again, and only the next key does.

The failed run kept no record of the browser, so we know only that this cause gives the same failure.

## The fix

The editor finishes parsing before it completes.

## The tests

`TestTheEditorCompletesOnABusyMachine` makes each look at the page's clock take 25 ms. Without the fix it waited in vain for `host.name`, as the first case did. With the fix, both tests passed five runs of five. The first test is unchanged.

## What it cost

Completion waits for the parse of one query.

## What failed first

We had suspected a failed request.

## How it was attacked

A second reader read the fix and found no fault. The parse has no time limit, but covers only one query. The new context lacks the editor's view and its signal to abort, and the completer uses neither.
The test failed with a UI that was built before the fix, and passed once that was built again.
