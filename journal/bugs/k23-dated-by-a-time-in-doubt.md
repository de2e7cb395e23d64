# K23: rule groups and tokens were dated by a time that was in doubt

Area: Clocks

## How it showed

A node with only the query role started two hours behind, and took a rule group at once. The group paged for two hours before it was made. A single node that knew itself to be behind its logs issued a token for 90 days that had expired 20 years before.

## The cause

Both take the node's time, and neither asked whether that was in doubt. Every node has only its own clock for a second or two after a start.

## The fix

Posting a group or a token waits until the doubt has ended, and gets 503 if that takes over 8 s. Refusing at once would have failed ordinary requests just after a start.

## The tests

`TestNoGroupIsDatedByAClockThatHasYetToBeCompared` and `TestNoTokenIsDatedByATimeInDoubt`, on real processes, are the cases that showed it. Each failed three times of three without the fix.

## What it cost

A node whose time stays in doubt takes no groups and issues no tokens.

## What failed first

Nothing.

## How it was attacked

Not beyond those cases.

A second reader posted a group to a healthy single node as soon as it was ready after its first start, which took 9 ms. A deletion of rules was not covered, which is [K25](k25-deletion-dated-by-a-time-in-doubt.md). By reading, in a cluster of over 100 nodes a storage node that has no intake and leads nothing may hear no intake, and so refuse these requests until it leads. That was [K27](k27-a-follower-never-learns-the-time.md).
