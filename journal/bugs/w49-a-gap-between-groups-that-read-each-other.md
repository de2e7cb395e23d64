# W49: a gap is dropped too soon between groups that read each other

Area: Rules and the pager

## How it showed

We found it by attacking [W39's fix](w39-a-long-range-sees-an-old-hole.md). One group recorded a range of two hours over a hole. A second recorded that again, and the first had an alert on the result. An hour after the hole the second stopped passing the gap on, and the alert paged.

## The cause

Recording rules that read each other would hand a gap round for ever. So between groups that read each other, it was passed on only for an hour plus the longest range of the reader's recording rules. Here the long range was in the other group, and no rule read its own output at all.

Working on it, we found a second way. Even in a real circle the limit ran from the hole itself, though a long range in another group could still be feeding the circle with wrong values.

## The fix

Circles are now found among rules, whatever their groups. The summary in the catalog does not show them, so a leader that has or reads a gap parses the groups of its cycle, once for each revision.
A gap that does not go round a circle is passed on without a limit.

A gap also notes when its rule last read one from outside its circle, and the rules of the circle hand that time on. They stop an hour, plus the longest range with which they read each other, after it. A circle cannot renew that time itself, so it still ends.

## The test

`TestAnOldHoleIsPassedOnBetweenGroupsThatReadEachOther`, in `internal/ruler`, has the first case, the range in the other group, and a real circle that the range feeds, between two groups and within one. In each every rule must resume.
`TestRulesThatReadEachOtherGetOverAHole` is unchanged.

## What it cost

The field `fed` of a gap, from cluster version 6. Until the upgrade is finalized the second way is as it was. A node keeps the names and selectors of the recording rules that it has parsed for this.
A circle blinds its alerts for up to an hour longer than it did, if a range of its own group feeds it.

## What failed first

Nothing.

## How it was attacked

A second reader saw all four cases page with the code from before the fix. The first is the marked test, run for longer, so it is as strict.
With it, the package took 10.4 minutes under the race detector on three crowded cores, of the 30 that it is allowed.
They made a circle of three groups with three intervals, a range and a selector without a name. It gave no page and it ended, both with the upgrade finalized halfway, and with ten edits, ten restarts and a rule moved. Without finalizing it paged, as is said above.

They also timed the search for circles, on crowded cores. It is repeated after each change to the tenant's rules, and the groups of the cycle wait for it if they have or read a gap. So pages can be that much later.

| Recording rules in one cycle of groups | Parsing, once for each revision | The search |
|---|---|---|
| 20,000, each reading one other | 1.7 s | 0.2 s |
| 4,000, of which half read a metric that the other half record | 0.7 s | 1.6 s |
| 1,000 whose selectors name no metric | 0.1 s | 1.7 s |
| 4,000 whose selectors name no metric | 0.5 s | 25 s |

Where most rules may read most others, the time grew with the square of their number, which is [W67](w67-the-search-for-circles-delays-pages.md). Groups outside the cycle are not parsed.
