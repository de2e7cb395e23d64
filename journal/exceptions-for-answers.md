# The exceptions about answers

Date: 2027-01-02. Kind: record. Status: current.

[The list of promises](../test/promises/PROMISES.md#where-the-documents-promise-less-than-the-brief) ends with the places where the documents promised less than the brief. Four are about answers. Their ids are those of that list, and not of the bugs that share them.

## X13: a pair can page where one healthy server would not

It names three cases.

**Only one half loses a target.** That is gone, by the fix of [Q4](bugs/q4-pair-pages-for-one-half.md).

**For one interval after a half stops.** That is gone by the fix of [Q6](bugs/q6-pair-has-no-rate.md), except in two ways that we knew of then. If the halves' clocks differ, a `rate` over two intervals can be missing for a moment. And a rule that counts points exactly can see one too many. The pages of [Q7](bugs/q7-pair-looks-like-a-reset.md#the-hole-that-this-left) and [Q17](bugs/q17-flaky-half-counts-extra.md#what-is-still-open) each have a history for which every choice among the points that were sent gives one fault or another.
A later check found a third way: `rate` dips when the other half takes over. From cluster version 6 that is gone for ranges of three intervals or more, at intervals of up to ten minutes ([P32](bugs/p32-a-pairs-rate-dips.md)). From version 7 it is gone over two intervals as well, and so is the missing rate once the other half's first point has come, in ranges of up to 31 minutes. In a longer one a burst can still count for too much ([Q40](bugs/q40-a-pair-stretches-a-burst.md)).

**A counter jumps,** because each half keeps its own, as when each scrapes `localhost:9090`. No fix is possible. Let one half end at 1,000, and the other begin an interval later at 50,000. In one history they scrape two counters, of which neither has moved. In the other they scrape one, which has had a burst of 49,000 errors. The points are the same. The second must page, and the first must not. Where the halves overlap, the difference between them could be measured and taken away, but the answer would then have values that nobody sent, and would depend on every change of half since the series began. Such counters are two series, and need a label that tells them apart.

## X16: a pair's answer does not have the other half's points

Every acknowledged point is returned by a selector that names the replica label, such as `up{__replica__=~".+"}`, since the fix of [Q5](bugs/q5-pair-hides-points.md). `TestEveryPointOfAPairCanBeReadByNamingTheReplicaLabel` shows it. A tenant that sets `ha_replica_label` to nothing gets all the points that it writes from then on in every answer.

For a selector that does not name the label, no fix is possible. With both halves healthy, N scrapes give 2N points. An answer with all of them makes `count_over_time` and `sum_over_time` twice what they are, and one with two series doubles every `sum`. That breaks the promise that a pair counts once, which is the only reason for the setting.

## X17: estimates that call themselves complete

A query over seven days or more is estimated from hourly points. Since [S15](bugs/s15-estimate-does-not-say-so.md) it says so in `infos`, in the command and in the UI, and `resolution=raw` gives the exact answer. A client that looks only at `complete`, which says whether a partition was missing, still takes the estimate for exact.

**This exception stays.** We tried to estimate only on request, with `resolution=auto`. That refused dashboards which had been answered, and was undone. [The page of Q18](bugs/q18-long-dashboards-were-refused.md) has the measurements, and the other ways that we weighed.

## X25: a line without a timestamp is stored twice if it is retried

No fix is possible. A sender posts `door open=1`, and its connection breaks before the answer, though the line is stored. A second later the same bytes come from the same address. In one history that is a retry, and must not be stored. In the other the sender does not retry, and this is its next measurement, which must be stored, or an acknowledged point is lost and an alert sees a gap. The protocol has no id for a request, and the second may reach another node.

Refusing all such lines would be safe, but line protocol allows them, and their senders would lose every point. Of the two faults we keep the one that loses nothing. The brief's promise is about points with the same series and timestamp, and these two have different ones. A sender that gives timestamps, as Telegraf does, is not affected.
