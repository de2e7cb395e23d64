# The tests of waiting that gives way, and the audit of records

Four changes came with [slow handshakes](../slow-handshakes.md), [early passes that give way](../waiting-gives-way.md) and [W150](../bugs/w150-the-first-host-to-miss-its-turn.md), and one with the benchmark of real rules.

| Change | Commit |
|---|---|
| A new test of the ruler wanted all other pages within one and a half rounds of passes. 595 of 600 came, and it was committed with two | bb1058f8 |
| The benchmark's audit of a recorded series keeps behind its group's `evaluated_through`. It had taken a window that an early pass had written in part for a wrong answer | efd4cba6 |
| W150's test lost its mark, and `last_host_test.go` got the other side | 313b4351 |
| `impatient_test.go` got a node that reads nothing for 5.8 s, and the simulation's `starve` was split for it | 604f1c0d |

## The second reader's verdict

**The audit was weaker, and has been mended. The ruler's test did not reach a fault that was there.** The reader had written none of them.

| Change | Verdict |
|---|---|
| The ruler's test | **Two rounds are right for its load.** Nothing promises one and a half. A group can go that long between two passes, and the page must then wait for the pass itself. No page was lost. But the tail was the sign of an order that is only rough, and the test's round of 200 s ends before that order does. With a round of 15 minutes some groups had no pass: [W2051](../bugs/w2051-groups-that-were-put-off-for-good.md), which is fixed and has a test of its own. This one is unchanged |
| The audit | **The old one was wrong**, since [the manual](../../docs/rules.md#while-a-tenant-is-held) has a rule write its complete outputs early. **The new one was weaker.** The old one failed a rule that had written nothing for five minutes. The new one went back to wherever the group had stopped, and passed. It now fails if the window is five minutes older than the time that was drawn. `TestTheAuditOfARecordKeepsBehindItsGroupUnlessThatHasStopped` fails without that. Runs of the benchmark between the two commits had the weaker audit |
| W150's tests | Stricter: the same story must now pass. Both passed with `-first 2050000 -seeds 30`. Neither has the host that is truly dead, whose page [now waits](../bugs/w150-the-first-host-to-miss-its-turn.md#the-price) |
| `impatient_test.go` | It only adds. It passed with those seeds, and fails with "early watermark" in 2 seeds of 2 if a client that hangs up meanwhile is ignored |
| `starve` | As strict, by reading. It draws the same numbers in the same order, and ends at the same time |

The mends of that reading have had no reader of their own.
