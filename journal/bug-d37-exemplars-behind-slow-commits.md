# D37: where commits are slow, a sender with exemplars is stuck though plain writes succeed

It is narrowed, and still open. The fix of [D34](bug-d34-acknowledged-exemplars-were-dropped.md) caused it, and no release had it.

## How it showed

D34's second reader put 900 ms of delay on every link. A point alone could get through, and no request with an exemplar did. We saw it again at 800 ms: a point took 4.1 s, and the next two requests, with an exemplar each, got 503 after 9 s.

## The cause

There are two. An attempt to store exemplars was given up after 3 s, so a longer commit never counted. And exemplars are stored after the points, within the same 9 s.

## The fix

An attempt that takes over 3 s now goes on beside the next, and the first answer counts. All are cancelled when the request ends. They share one copy of the message.

One attempt with all the remaining time would have been simpler. But it would wait for a leader that has fallen silent, and never ask its successor.

## What is left

A request must have time for its commits in a row. That is two, and one more for each further MiB of exemplars. So it is still stuck if commits take from about 4.5 s to 8 s. It gets 503 and holds the watermark, so nothing is lost and nobody is paged. Setting `exemplar_bytes` to 0 lets it through.

Storing the exemplars beside the points would mend most of that. We have not tried it. The exemplars of refused requests would then be stored, and two goroutines would look at the sender's connection. We keep D34's fix, since a refusal is better than a silent loss.

## The tests

`TestExemplarsAreStoredIfAnyLeaderAnswersInTime` in `partition/exemplars` fails in its three slow cases without the fix. `TestExemplarsGetThroughWhereCommitsAreSlowAndPointsDo` in `intake` shows what is left, and is marked as expected to fail.

Real processes gave no clean comparison. In most of our runs with 600 ms or more on every link, the partition soon lost its leader and plain writes were refused too, with the fix and without. With 3.1 s of delay on all that one intake sent, a request with an exemplar got 204 after 6.2 s. Then that intake refused all writes, since it had not been heard.

## What it cost

A request may have three attempts waiting at a replica, where it had one.

## What failed first

Nothing.

## How it was attacked

A second reader undid the fix and saw the three slow cases fail. They ran the packages under the race detector, and otherwise only read the code, for attempts that pile up or outlive their request. They found none: the request's deadline allows three, each ends with its context, and a late one cannot look at the sender's connection. They did not run real processes with slow links.
