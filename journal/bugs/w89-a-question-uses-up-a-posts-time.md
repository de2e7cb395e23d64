# W89: a question for the routes used up the time of the post that followed

Area: Rules and the pager

## How it showed

In an attack on [W23's further questions](w23-a-long-group-interval-outside.md), in simulation. An Alertmanager took eight seconds for each post, and left its status unanswered.
A late page should have been resolved after about 6 minutes. That took 20, which was as long as it had really fired.

## The cause

A post has 10 s from the commit that confirms its leader. The question had been moved behind that commit, and hung for 3 s. So the post timed out, with any new pages in it, and that failure began the minute of questions afresh.

## The fix

After a question the dispatcher commits again, and the post's time runs from then.

## The tests

`TestAQuestionThatHangsTakesNoTimeFromThePostThatFollows`, in `internal/ruler/notify`, fails without the fix.

## What it cost

One empty entry in the log for each question.

## How it was attacked

A second reader saw the test fail without the fix, and pass five times under the race detector. They found nothing more by reading.
