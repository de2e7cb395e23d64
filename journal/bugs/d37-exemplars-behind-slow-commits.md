# D37: where commits are slow, a sender with exemplars is stuck though plain writes succeed

Area: Storage, backups and imports

The fix of [D34](d34-acknowledged-exemplars-were-dropped.md) caused it.

## How it was closed

Each retry used to commit every MiB again from the first. Now every replica's store remembers the hashes of a tenant's last 64 full entries, until a deletion of its exemplars. A leader answers for a repeated one without a commit.
It first confirms that it is current, since a leader that was deposed unawares could otherwise acknowledge exemplars which its successor has deleted.

So a request of n entries succeeds within n tries, while one commit fits into a request beside those confirmations, and leaves the store that one fast try would. A retry still sends every MiB to the leader, and each costs it two round trips. Where those alone take 8 s, it is still refused, retryably.

`TestManyExemplarsAreStoredWhereCommitsAreSlow` [now retries](../changed-tests/second-values-and-deltas.md), for one to four entries. `TestExemplarsThatMayHaveBeenDeletedAreStoredAgain` has the deposed leader and the deletion. Neither uses real processes.
Asking the store whether it has each of the exemplars would have needed no hashes. But where a node has less room than the request, later entries push out the first, and the retry would never get past them.

## How it showed

D34's second reader put 900 ms of delay on every link. A point alone could get through, and no request with an exemplar did. We saw it again at 800 ms: a point took 4.1 s, and the next two requests, with an exemplar each, got 503 after 9 s.

## The cause

There are two. An attempt to store exemplars was given up after 3 s, so a longer commit never counted. And exemplars are stored after the points, within the same 9 s.

## The fix

An attempt that takes over 3 s now goes on beside the next, and the first answer counts. All are cancelled when the request ends. They share one copy of the message.

One attempt with all the remaining time would have been simpler. But it would wait for a leader that has fallen silent, and never ask its successor.

And exemplars wait for the points only while that leaves them the 8 s that points get, which is usually for a second. From then on they are stored beside the points. The request is acknowledged only once both are stored, as D34 demands. If the points are refused, the exemplars are cancelled, and the answer waits until they have let go of the request.

Starting both at once would have been simpler. But then every retry of a tenant that is over a limit would write its exemplars to the log, and push out those of stored points.

## What was left after that

Each MiB of one request's exemplars, which is about 3,000, is a commit of its own, and those come in a row. So a request with 2 MiB is stuck while commits take over 4 s, and one with 4 MiB while they take over 2 s. It gets 503 and holds the watermark, so nothing is lost and nobody is paged. Smaller requests get through, and so does any if `exemplar_bytes` is 1 MiB or less.

The entries could be sent at once. We have not built that. They would be stored in any order, so that a newer exemplar could make room for an older one. And a waiting request would hold up to three times `exemplar_bytes` where it holds 3 MiB, which is more than the fix of [D35](d35-waiting-exemplars-took-uncounted-memory.md) can count. They would also queue megabytes on a thin link, as in [Z35](z35-one-entry-of-exemplars-blocked-a-link.md).

## The tests

`TestExemplarsAreStoredIfAnyLeaderAnswersInTime` in `partition/exemplars` fails in its three slow cases without the fix. `TestExemplarsGetThroughWhereCommitsAreSlowAndPointsDo` in `intake` was the marked test, and passes unchanged. `TestARequestIsRefusedUnlessTheExemplarsBesideItsSlowPointsAreStored` also fails if exemplars always go second. `TestARequestThatIsRefusedForItsPointsWaitsForNoExemplars` guards the other side.
`TestManyExemplarsAreStoredWhereCommitsAreSlow` in `partition/exemplars` shows what is left, and is marked as expected to fail.

Storing them beside the points was not played with real processes. For the first part, those gave no clean comparison. In most of our runs with 600 ms or more on every link, the partition soon lost its leader and plain writes were refused too, with the fix and without. With 3.1 s of delay on all that one intake sent, a request with an exemplar got 204 after 6.2 s. Then that intake refused all writes, since it had not been heard.

## What it cost

A request may have three attempts waiting at a replica, where it had one. A request that is refused after over a second may have stored its exemplars, as it may some of its points. Its retry stores none twice.

## What failed first

191ec900 put all of a request's exemplars into one entry, and reserved the memory for that. The marked test passed. But on a thin link that entry never got through, where several small ones had, and other tenants' writes got 503 behind it. That was [Z35](z35-one-entry-of-exemplars-blocked-a-link.md), which is worse, so we took it back.

## How it was attacked

A second reader undid the first part and saw the three slow cases fail. They ran the packages under the race detector, and otherwise only read the code, for attempts that pile up or outlive their request. They found none: the request's deadline allows three, each ends with its context, and a late one cannot look at the sender's connection. They did not run real processes with slow links.

Another reader undid the storing beside the points, and saw two tests fail. They ran the tests of exemplars 30 times under the race detector, and read the cancellation. It ends only the exemplars' own context, the answer always waits for their goroutine, and the points' refusal goes before theirs.
Two goroutines may look at the sender's connection at once, which only peeks. The exemplars keep the tenant from before a resharding, which never changes their partition. They found nothing, and did not run real processes.
