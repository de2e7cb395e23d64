# A65: a seed of the log's simulation takes no writes

Area: Checking the fixes

A [check of the faster writes](../checking-the-faster-writes.md) found it, with new seeds. The fault was in the test.

## How it showed

Seed 7100202 failed with "no healing: group 1 takes no writes". It had passed at 3650af9d.

## The cause

The message misleads. The group had a steady leader, all its replicas were at one entry, and it had acknowledged 5,668 entries in 120 s. But for 90 s there was never a moment at which no point was over two seconds old.

The seed lets a group have 4 KiB of proposals under way. It offers 50 points a second, each of which counts as 476 bytes and takes about 135 ms. That is 3.2 KiB on average, so about one in six was refused as busy, and was sent again up to 1.5 s later.
The simulation limits its load in a calm to what the seed's limits can carry, and that estimate left this bound out.

To check that nothing else was wrong, we doubled the bound from each node's 70th second on, so that the run was the same until then. The group healed within ten seconds, and the seed passed.

A wrong guess: the group's term was 4,227, which looked like leaders deposing each other as in [T292](t292-slow-disks-depose-their-leaders.md). But the whole run had ten elections. A replica that cannot have its disk checked leaps in term.

## The fix

The estimate now has the bound. That [changes a fault test](../changed-tests/the-bound-on-proposals.md), and nothing in the program.

We could have let a group take more than an eighth of its node's bound, which also passes. But the refusal is what keeps one partition's backlog from filling the log of all the others, and some other seed would sit at the new bound.

## The tests

`TestAGroupAtItsBoundOnProposalsHeals` runs the seed. `TestTwiceThatBoundCarriesTheFullPace` runs it with no point held back for the bound.
