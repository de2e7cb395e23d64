# Mutes by the time of a punctual alert's data

All are in `internal/ruler`, and follow from [T1302](../bugs/t1302-silences-were-off-by-the-lateness.md).

| Test | Change | Why |
|---|---|---|
| `TestAnAlertThatNoLatePointCanUndoPagesWhenItsSilenceEnds`, `TestAnAlertWhoseSilenceEndsInAHoldWaitsOnlyForItsOwnDataAndNotForEver` | The page had to come 12 s after the silence's end. It must now come 12 s after the data has reached that end, a lateness later. The alerts that must not page are watched for that much longer | At the old limit the data was 3 s short of the silence's end. An alert that ends in those seconds looks the same, and its page is T1302's false one |
| `TestAnAlertPagesInAShortGapBetweenTwoSilences` | The page had to come within the gap. It must now come within a lateness of the gap's end, long before the second silence is over | The same: the gap is shorter than the lateness |
| `TestTheLatenessDoesNotChangeWhatAMuteCovers`, which was marked, "it begins shortly before the mute" | Without a cut, it expects the page and no resolution | The alert ends within the mute, where Alertmanager sends none either. The resolution was that of a page which was put off until after the mute |

## The second reader's verdict

The changes stand, by reading the old and the new tests. At each old deadline the data had not reached the mute's end, so an alert that ends within the mute and one that outlasts it left the same evidence, and the old tests demanded a page for both.
Each deadline has moved by exactly the lateness, and no check for a page within a mute was dropped. The price is real: a true page that follows a silence is a lateness later.
