# Writers in slow turns, and through a resharding

Two marked tests of `internal/intake` have lost their marks, and were rewritten. A third test asserted what made the bug.

| Test | The change |
|---|---|
| `TestWritersThatTakeSlowTurnsAreNoticed` | It asked for a warning in one history. `TestWritersThatTakeSlowTurnsAreStoredApart` asks for that, for the catalog's note, and that the series settles on one writer, for every way in which writers differ. [E508](../bugs/e508-two-senders-still-mix-in-one-series.md) has a new marked test, of the first switch |
| `TestWritersStayApartThroughAResharding` | It had one history of 20 series, and its catalog kept no notes. It now draws histories of one series, and hands the intake the catalog's notes, as a node has them. It still requires that the series has only one writer's values on both sides of the move, and now counts them too |
| `TestASeriesCostsNothingAgainOnceItsRivalHasGone` | It had the judge forget two writers after five minutes in which both were silent, which is a slow turn. The judge must now forget them once the holder has written for five minutes, or been silent for 45 |

## Since then

A second reader found that the test of a resharding no longer covered an intake without the catalog's notes. That case fails, and is now [G431](../bugs/g431-a-move-before-the-note-mixes-two-writers.md), with a marked test.
