# C25: the tests of the throttle hung on a leftover handshake

Area: Checking the fixes

This was a bug of the tests' setup, and not of the server.

## How it showed

`TestAConnectionThatIsTurnedAwayIsReportedAsMissed` waited in vain for exactly one address to be in the line of handshakes. It then hung until the whole package timed out, because nobody gave the turns back.
On crowded cores, nine of twelve processes that repeated the four tests of the throttle ended so, after 190 passes between them.

## The cause

`serveThrottled` wastes handshakes until two addresses are throttled. In TLS 1.3 a client is done before the server has read its last message. If the test took all turns before that,
the stranger's last connection waited in line beside the test's own, and the line had two addresses for good.

## The fix

It now waits until the server has closed the wasted connections.

## The tests

The four tests themselves. Beside the twelve processes above, twelve with the fix passed all of their 384 runs.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

Only by the runs in [Running the tests again and again](../steady-tests.md).
