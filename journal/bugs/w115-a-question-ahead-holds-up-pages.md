# W115: the questions ahead held up other pages, and were asked every 10 s in a storm

Area: Rules and the pager

The fix of [W23](w23-a-long-group-interval-outside.md) caused this, and that of [W106](w106-a-long-interval-hides-a-late-page.md) brought it to clusters that are on time.

## How it showed

In an attack on those fixes, in simulation. While an Alertmanager's status hung, each question about a page that still fired kept the tenant's new pages from that partition waiting for up to 3 s.
That was 3 s in every 10 for a minute, and then 3 s in every minute for as long as the page fired. Before those fixes, no question was asked about such a page.

And with a healthy Alertmanager, ten minutes of new alerts from groups with a long interval cost 61 questions for one tenant and partition. Each answer has the whole configuration.

## The cause

The question ran as the one task that a tenant and destination may have at a time. It also took the pause of the question before a resolution, which is 10 s if the answer shows an uptime.

## The fix

The question runs beside the tasks, and the dispatcher takes in its result when no task is running. After an answer, the next one waits for a minute.

## The tests

`TestAQuestionAheadThatHangsKeepsNoPageWaiting` and `TestAStormOfPagesCostsOneQuestionAMinute`, in `internal/ruler/notify`, fail without the fix. The second now counts about ten questions.

## What it cost

A page may wait for a minute after its turn to be asked about. If the status stops answering just then, the questions are given up two minutes after its turn, and W23's open case lasts for that long.

## How it was attacked

A second reader found no fault. They ran 600 random histories with slow, failing and hanging questions and changes of leader under the race detector.
They added `TestADispatcherStopsAtOnceThoughAQuestionAheadHangs`, which fails if the question outlives its leader. By reading, an answer belongs to the state of one tenant and URL, so it cannot be taken for another destination's.
