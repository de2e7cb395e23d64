# L48: a node that still waited for one peer went on counting another as gone after its return

Area: Joining, replacing and recovering

## How it showed

It was found by reading the fix of [L39](l39-a-late-volume-counts-as-gone.md). A node that waits for its peers' word on its disk counts one as gone if an empty node answers at its address. While any of its groups still waited, it would not have promoted that peer in the groups that it led, even after the peer had returned with its volume.

## The cause

The opinion ended only when the whole disk was confirmed.

## The fix

For as long as it waits, the node asks those addresses again, and drops the opinion once the member answers as itself.

## The tests

`TestAMemberThatAnswersAsItselfAgainNoLongerCountsAsGone` in `internal/server` was seen to time out without the fix, and passes. It tests the opinion alone. The case was not run on real processes.

## What it cost

One more call for each such peer, five times a second, while the node waits. If the peer returns and falls silent again before it has given its word, the node waits for it as for any other.

## What failed first

Nothing.

## How it was attacked

A second reader undid the fix, and saw its test time out. By reading, the opinion is dropped only on the word of that very member at its own address, and can come back if an empty node takes that address again. A peer that counts as gone and then hangs delays each round of the check by two seconds, which only puts off the log line and the progress file. Nothing was run on real processes.
