# Writers in slow turns, and through a resharding

Two marked tests of `internal/intake` have lost their marks, and were rewritten. A third test asserted what made the bug.

| Test | The change |
|---|---|
| `TestWritersThatTakeSlowTurnsAreNoticed` | It asked for a warning in one history. `TestWritersThatTakeSlowTurnsAreStoredApart` asks for that, for the catalog's note, and that the series settles on one writer, for every way in which writers differ. [E508](../bugs/e508-two-senders-still-mix-in-one-series.md) has a new marked test, of the first switch |
| `TestWritersStayApartThroughAResharding` | It had one history of 20 series, and its catalog kept no notes. It now draws histories of one series, and hands the intake the catalog's notes, as a node has them. It still requires that the series has only one writer's values on both sides of the move, and now counts them too |
| `TestASeriesCostsNothingAgainOnceItsRivalHasGone` | It had the judge forget two writers after five minutes in which both were silent, which is a slow turn. The judge must now forget them once the holder has written for five minutes, or been silent for 45 |

## The second reader's verdict

The test of slow turns is stricter, by reading: it keeps the warning, and also checks what is stored. The test of a resharding is as strict about mixing, and its count now catches lost points. Its workload is **easier in one way**: the move comes after a minute and not 10 s, and the intake has each note at once, so nothing there shows a move that comes before the note. The judge's test is as strict where the holder writes on. Where both are silent it allows 45 minutes and not five, which is a cost in memory and no promise.

## Since then

A second reader found that the test of a resharding no longer covered an intake without the catalog's notes. That case fails, and is now [G431](../bugs/g431-a-move-before-the-note-mixes-two-writers.md), with a marked test.
