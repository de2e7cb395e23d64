# W117: a jump of the cluster's time made a new leader forget who had asked for namesakes

Area: Rules and the pager

The fixes of [W27](w27-a-renamed-group-resolves-its-successor.md) and [W109](w109-a-wrong-clock-forgets-the-askers.md) had left this. It broke promise R10.

## How it showed

By reading, and then in simulation. A deleted group's resolution was slow to arrive. The successor's leader changed to a node whose catalog lagged, and all clocks jumped forward by 90 s.
The successor's page overtook the resolution, and was ended by it until its next repeat.

## The cause

An asker counted for a minute of the cluster's time, and that time can jump.

## The fix

No date ends an asker. The leader removes it with an entry of the log, once it has seen it unchanged for 15 s of its monotonic clock. By then the resolution has arrived or been given up.
That entry names the very question, so it leaves a later one. A new leader begins the 15 s afresh.

## The tests

`TestASuccessorsPageDoesNotOvertakeAResolutionWhenAllClocksJumpForward`, in `internal/ruler`, fails without the fix. `TestAnAskerIsForgottenOnceItsLastResolutionCanNoLongerBeOnItsWay` guards the other side.

## What it cost

The operation Asker has one more field, `over`. A partition that has been asked takes one more entry when the questions end, and about one a second at most.
While no leader lasts for 15 s, the askers stay, one at most for each tenant and partition.

## How it was attacked

A second reader found no fault by reading. They saw the first test fail when an asker is given an age again, and the second when the leader removes none.
