# Q7: a rolling restart of a pair could look like a counter's reset

**Part of this bug is [open](#what-is-still-open).**

## How it showed

One half stopped just as the other returned, and their clocks were 1.5 s apart. A rate of 1 read 3,499, for good.

## The cause

The preferred half's own gap made its times uneven, so the series was taken for one whose target stamps its points. Two points 1 s apart were both shown, in the wrong order.

## The fix

The merge now sees values. It leaves out a stand-in that is within about half an interval of a preferred point, if the later of the two is lower. For a histogram it looks at the count. It also leaves out a very close one that would make `irate` read over twice what either half shows.

Among uneven times only falls count, only in a series that otherwise rises, and not if the halves have times in common, so that a gauge loses no measurement. It is one of six bugs in the merge of a pair, which [the page of Q6](bug-q6-pair-has-no-rate.md) describes as a whole.

## The tests

`TestAPairsCounterDoesNotResetInARollingRestart` in `internal/query` is the first case. It failed without the fix.

## What it cost

Where a point is left out, a gap of up to one and a half intervals stays, and `rate` over two intervals has a hole there.

## What failed first

Nothing.

## What is still open

That hole is a wrong answer, which one healthy server would not give. `TestAPairHasARateInARollingRestartThoughItsClocksDiffer` in `internal/query` shows it in the first case's history.

No choice among the points that were sent can close it. There the interval is 15 s. One half's last points are at 344 and 359 s, and the other's first at 360 and 375, and the value at 360 is lower than that at 359. With both of those the counter is reset. Without the one at 359 the gap is from 344 to 360, and without the one at 360 it is from 359 to 375. Either is 16 s, so some window of 30 s has a single point. Changing a time or a value would close it, by returning a point that nobody sent. And it cannot be left to `rate` to overlook a fall between two halves, since its input is one series, as is that of Prometheus's engine and of a remote reader.

## How it was attacked

The random histories have clocks up to half an interval apart, and a half that goes as soon as the other has scraped again. They require no reset, and no `irate` over three times the true rate.

A second reader ran the first case again, and it passed. Their [histories with skewed clocks and a late half](bug-q6-pair-has-no-rate.md#how-it-was-attacked) showed no reset at the newest end either.

Another reader checked the proof by hand, and found no fault. Neither half has another point between 344 and 375 s, so the three choices are all that there are. The hole in that history lasts for a second.
