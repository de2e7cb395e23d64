# C26: a slow upload left a true gap in the points of a test's host

Area: Checking the fixes

This was a bug of the tests in `test/e2e/stuck_sender_test.go`, and not of the server.

## How it showed

On cores that were far too crowded, `TestAHostThatDiesWhileAnotherIsStuckIsPagedAlone` got a page for host 2, which was alive.

## The cause

A host measured and uploaded by turns, so it measured nothing while an upload lasted. The rule pages after 3 s without a point, and so a slow upload made the page a true one.
The failed run kept no points, so this is inferred. But pausing all nodes for 4 s had the same effect: both healthy hosts were paged for.

## The fix

A host makes up a point for each second that an upload took, as an agent that measures by its own timer has. Those points are late, so the tests now also demand that they page nobody.

## The tests

The three tests that use these hosts. With the fix, the same pause paged only for the host that was dead.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

Only by the runs in [Running the tests again and again](../steady-tests.md).
