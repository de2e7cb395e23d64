# W107: the questions ahead could cut a late page short

Area: Rules and the pager

The fix of [W23](w23-a-long-group-interval-outside.md) caused this. It broke promise R11.

## How it showed

In an attack on that fix, in simulation. Both cases have an Alertmanager with a long `group_interval`, whose status went unanswered for over a minute while a late page fired. The page was resolved before its turn, and so could page nobody.

- The status was back when the page ended. But a question ahead had failed within the last minute, so none was asked.
- A later answer had shown the long turn, and the page was left firing for it. Then the leader changed, and the new one's first question failed.

## The cause

The questions ahead shared their pause with the question before a resolution. And a page that was marked as `checked` when the questions were given up kept that mark, whatever was learnt afterwards.

## The fix

The questions ahead have a pause of their own. And an answer which shows that a checked page's turn is yet to come takes the mark back.

## The tests

`TestALatePageIsAskedAboutWhenItEndsThoughAQuestionAheadHasJustFailed` and `TestALatePageGetsALongTurnFromANewLeaderThoughItsQuestionsWereOnceGivenUp`, in `internal/ruler/notify`, each fail without their part of the fix.

## What it cost

Where questions hang for good, a late page's resolution is more often 3 s later. The operation Deliver has one more field, `unchecked`, from cluster version 8.

## How it was attacked

A second reader found that the two kinds of question still shared their count of failures, which is [W116](w116-questions-ahead-use-up-anothers.md). By reading, the mark cannot be set and taken back in a loop, since one needs the turn to be over and the other needs it not to be.
