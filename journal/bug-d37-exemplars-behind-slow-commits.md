# D37: where commits are slow, a sender with exemplars is stuck though plain writes succeed

The fix of [D34](bug-d34-acknowledged-exemplars-were-dropped.md) caused it, and no release had it.

## How it showed

D34's second reader put 900 ms of delay on every link. A point alone could get through, and no request with an exemplar did. We saw it again at 800 ms: a point took 4.1 s, and the next two requests, with an exemplar each, got 503 after 9 s.

## The cause

There were three. An attempt to store exemplars was given up after 3 s, so a longer commit never counted. Exemplars were stored after the points, within the same 9 s. And each MiB of them, which is about 3,000, was a commit of its own, so a request with 4 MiB was stuck while commits took over 2 s.

## The fix

An attempt that takes over 3 s now goes on beside the next, and the first answer counts. All are cancelled when the request ends. They share one copy of the message.

One attempt with all the remaining time would have been simpler. But it would wait for a leader that has fallen silent, and never ask its successor.

And exemplars wait for the points only while that leaves them the 8 s that points get, which is usually for a second. From then on they are stored beside the points. The request is acknowledged only once both are stored, as D34 demands. If the points are refused, the exemplars are cancelled, and the answer waits until they have let go of the request.

Starting both at once would have been simpler. But then every retry of a tenant that is over a limit would write its exemplars to the log, and push out those of stored points.

All of a request's exemplars now go into one entry. They are no more than `exemplar_bytes`, which is at most what an entry can hold. Sending several entries at once would have lost their order.

The request reserves the memory for that, as [D35](bug-d35-waiting-exemplars-took-uncounted-memory.md) demands. If its tenant's share has no room for all of it, the entries are only as large as was reserved, or a MiB, and come in a row. So no more memory goes uncounted than before, and such a request gets through a node that is short of memory, or slow commits, but not both at once. It then gets 503, and holds the watermark.

## The tests

`TestExemplarsAreStoredIfAnyLeaderAnswersInTime` in `partition/exemplars` fails in its three slow cases without the fix. `TestExemplarsGetThroughWhereCommitsAreSlowAndPointsDo` in `intake` was the marked test, and passes unchanged. `TestARequestIsRefusedUnlessTheExemplarsBesideItsSlowPointsAreStored` also fails if exemplars always go second. `TestARequestThatIsRefusedForItsPointsWaitsForNoExemplars` guards the other side.
`TestManyExemplarsAreStoredWhereCommitsAreSlow` in `partition/exemplars` was the marked test for the third cause. It now hands over the reservation as an intake does, and asserts what it did. `TestAllTheExemplarsThatATenantKeepsGetThroughWhereCommitsAreSlow` in `intake` gets 503 with entries of a MiB, and `TestAnEntryIsNoLargerThanTheLogTakesOrThereIsMemoryFor` guards the bounds.

Storing them beside the points, and one entry for all, were not played with real processes. For the first part, those gave no clean comparison. In most of our runs with 600 ms or more on every link, the partition soon lost its leader and plain writes were refused too, with the fix and without. With 3.1 s of delay on all that one intake sent, a request with an exemplar got 204 after 6.2 s. Then that intake refused all writes, since it had not been heard.

## What it cost

A request may have three attempts waiting at a replica, where it had one. A request that is refused after over a second may have stored its exemplars, as it may some of its points. Its retry stores none twice.

A request with many exemplars reserves up to three times `exemplar_bytes`, where it reserved 3 MiB. And its partition applies them in one go. In three runs that took 9 to 11 ms for the default of 4 MiB, and 110 to 143 ms for the largest setting.

## What failed first

Nothing.

## How it was attacked

A second reader undid the first part and saw the three slow cases fail. They ran the packages under the race detector, and otherwise only read the code, for attempts that pile up or outlive their request. They found none: the request's deadline allows three, each ends with its context, and a late one cannot look at the sender's connection. They did not run real processes with slow links.

Another reader undid the storing beside the points, and saw two tests fail. They ran the tests of exemplars 30 times under the race detector, and read the cancellation. It ends only the exemplars' own context, the answer always waits for their goroutine, and the points' refusal goes before theirs.
Two goroutines may look at the sender's connection at once, which only peeks. The exemplars keep the tenant from before a resharding, which never changes their partition. They found nothing, and did not run real processes.

With the single entry the three floods of exemplars still pass. We also ran the flood of writes once with 3,800 exemplars of 900 bytes in each request, and the node stayed at 227 MiB. No second reader has attacked it yet.
