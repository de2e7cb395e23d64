# G243: a takeover drops edits silently once there are over 400

Area: Joining, replacing and recovering

## How it showed

An outside test of 83ec5e3e found it, by reading the fix for E506. One `apply` can make that many.

## The cause

A tenant's list of edits had 32 KiB, and nobody was told when it overflowed.

## The fix

It has 256 KiB. If either cluster's has overflowed, the gap and its mark stay, and `status` asks for the settings and rules to be applied again.

## The tests

`TestEditsAreBoundedAndForgetNoneSilently` has the overflow. No test has the status.
