# K19: a wrong date that no sender contradicts is believed in the end

**This bug is open.** It is what the fixes of [K13](bug-k13-wrong-date-for-six-hours.md), [K18](bug-k18-old-date-revives-tokens.md) and [K20](bug-k20-hold-after-a-correction.md) leave.

## How it shows

A single node, or a whole cluster, has a wrong date, and most of its senders share it.

- If the date is ahead for six hours, points expire by it. If it is then set right, and a tenant is soon held for as long as the date was ahead, the rules skip some of that hold's windows.
- If it is behind, tokens that have expired since work again. That also happens after 10 minutes without any sender.

## The cause

The nodes have no other witnesses to the time than each other, their logs and their senders.

## The test

`TestALeapThatEverySenderSharesDestroysNothing`. The other effects were found by reading.

## What was tried

K13 added the word of the senders. What is left cannot be told from a true date: a node that was really off for 31 days has the same disk, reads the same clock and gets the same requests, and it must expire its points. Only a witness from outside, such as an operator who confirms each leap, could tell the two apart.
