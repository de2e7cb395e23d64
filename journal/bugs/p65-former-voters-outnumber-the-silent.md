# P65: during an upgrade, a deposed leader and two former voters could confirm a list

Area: Checking the fixes

The fix of [P64](p64-an-earlier-leader-vouches-for-a-former-voter.md) had left this, and it broke promise R13. Pages do not depend on the lists.

## How it showed

A second reader found it by reading, and it has not been seen on real nodes. A move replaces two of three voters, which hear only that the newcomers were promoted. The leader, which still runs an earlier build, is then cut off together with them.
Their list had no warning, though the two other voters had gone on without them.

## The cause

A list is confirmed by either of two counts, and P64 mended one. The other asks whether the voters that have answered outnumber the silent replicas. It too took the former voters' word, since an earlier build's leader does not say where in the log its voters changed. So three of five seemed to have answered.

## The fix

That count leaves out each replica that an earlier build's leader does not name.
The fix of [P72](p72-an-earlier-builds-answer-confirms-a-list.md) has since taken the place of this rule, and its tests have the case of the one below.

## The tests

`TestAnEarlierBuildsLeaderAndTwoFormerVotersConfirmNoList` in `ruler`, which has [since been replaced](../changed-fault-tests.md#earlier-builds-and-a-list), failed without the fix. It also demanded that one more present voter confirm the list. Its answers were made by hand.

## What it cost

While a deposed leader of an earlier build still answers during a move, the voters that it has not heard of are left out of that count. A list may then be marked though most voters have answered.

## What failed first

Nothing.

## How it was attacked

A second reader saw the test fail without the fix, and read it for answers in another order, for two leaders of an earlier build, and for a leader that is silent. The change can only take votes away, and nothing was found. No real nodes were run.
