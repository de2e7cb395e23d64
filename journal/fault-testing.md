# Fault testing: how the promises are checked, and what the checks found

Tidemark's promises are about what happens while things break, so they need a test that breaks things and a judge that
can't be talked round. `tidemark verify` is both. Its author wrote the [list of promises](../docs/guarantees.md) and the checker from the
documents, and has not read the server. All figures here are from its own reports. The runs on one machine shared it with other
work, often at a load average of 100 to 300, so their times are rough.

## Decisions

**The right answers are a function of the seed.** The first idea was to store what was sent and compare. An hour at the stand-in's load is 1.2 billion points, so that
was out. Instead each value, death and breach follows from the seed, and a host sends all its series in one request. The checker then needs
one word for each scrape (unsent, sent, or when acknowledged): 20 million words an hour. It judges each answer as it arrives and forgets it.

**Large answers are checked by counts and sums.** Reading a billion points back as JSON would take longer than the run. Every value is
at least 1, so a sum over one host misses any point that is lost or doubled. Small runs, and a part of the queries in large ones, compare every bit.

**Rules say which window they speak of.** Each group has a phase that a client can't know, and a notification doesn't say when it was evaluated. Judging by
arrival time would need tolerances as wide as the delays under test. So each rule's value is `time()`, which comes back in an annotation, and the checker asks the
world whether the rule was true at exactly that millisecond. A unit test holds the checker's idea of each rule against Prometheus's engine.

**Don't wait for a false page.** A no-data rule trips only when three scrapes in a row are late, so it misses most mistakes. Two checks are far more sensitive. One rule
raises an alert for every window, with the number of points it saw. And every answer's watermark is held against what the agents still have. With
holds switched off, one short run gave 2 false pages, 2 wrong windows and 9 early watermarks; with the freeze off, 174, 65 and 6,296.

**Senders of our own.** The benchmark's agents drop data where real ones would. A checker needs every point to arrive in the end, or it can't tell a false page
from a true one. These take the same timeouts and backoffs but never give up, and a status that would have made them drop is itself a violation.

**The balancer sends nowhere if no node is ready**, as HAProxy does. That is harsher than trying anyway: the agents' retries leave no trace in Tidemark.

**A busy test machine is outside the promise.** If the test takes a scrape later than half the tenant's lateness, it notes that, and the verdicts that depend on
that scrape are counted but not judged. No run below needed this.

## Where the test itself was wrong

Each of these changed the test after a failure, so each is listed.

- It called an alert stuck if its resolution had not come once evaluation had caught up. Tidemark leaves a late alert firing for as long as it really fired, or
  Alertmanager would never page for it. The checker now waits for those resolutions, and also *requires* that a late alert is left firing. That new check first failed
  alerts that were resolved only to fire again at once, which Alertmanager can't see. Corrected, it found bugs 2 and 3 below.
- It gave alerts a few minutes to catch up, where the documents allow a roll call ten. It now allows that. If all that holds the noisy tenant is a roll call for
  the series of its rolled-back burst, the test releases it, as an operator would.
- On other machines it took a node's `/-/ready` for the state of the network. In a split of two from three every node stays ready, and it blamed Tidemark for partitions
  that had no majority. It is now told of such a split beforehand. It also blamed 18 writes that met a node in the second between its power cut and the health check.
- Clusters side by side picked the same free port, and a drain used a node's id just as a wipe changed it.

[A review of these changes](changed-fault-tests.md) found two of them too lenient.

## Breaking Tidemark on purpose

Each part's author wrote a patch that breaks it in one way. They were applied unread, and each was run once, with the seed or scenario of CI that aims at it.

| Breakage | Run | Caught by |
|---|---|---|
| Acknowledge before fsync | seed 4 | 1,485 `ack-without-quorum` |
| Read from one replica | seed 3 | 3,456 `short-answer` |
| Skip a shard | `partition-down` | 1,839 `short-answer` |
| A node with an old disk votes | seed 5 | only `no-recovery`: the node never became ready |
| | seed 8 | 7,242 `short-answer`, 20 `duplicate`, 4 `wrong-value`, and stalls |
| Ignore holds | `partition-down` | 9 `early-watermark`, 2 `wrong-window`, 2 `false-page` |
| No freeze | `cluster-down` | 6,296 `early-watermark`, 174 `false-page`, 65 `wrong-window`, 7 `lost-state` |
| No roll call | `pinned-down` | 10,899 `early-watermark`, 120 `wrong-window`, 81 `false-page` |
| Forget pending alerts | `evaluator-killed` | 2 `lost-state` |
| Skip windows | `partition-down` | 26 `missed-page`, 4 `lost-state`, 1 `false-page`, 1 `stuck-alert` |

The old disk taught something. Seed 5 caught it, but lost no data, since a forgetful voter does harm only beside a lagging one. The `relapse` fault, and seed 8,
were added to arrange that, and then acknowledged points vanished as they should. (A wiped node returns under a new id, so an old disk is the form that this breakage takes.)
Also, `kill -9` can't show a missing fsync, since the page cache survives it. What caught that breakage was stalling every disk and seeing writes acknowledged anyway.
