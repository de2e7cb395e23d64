# Three tests that went by host tags in stored labels

[Host tags are now joined](../host-tags-are-a-join.md) as a query reads.

| Test | Change | Why |
|---|---|---|
| `TestATagIsTheSameLabelWhetherASeriesOrItsHostHasIt` | Its sum is marked as expected to fail. Its ratio moved to `TestTheSidesOfARatioMatchWhetherASeriesOrItsHostHasATag`, with two more expressions | The test was not wrong. The join brings back [T1480](../bugs/t1480-the-end-of-expected-tags-doubled-a-sum.md), which is listed as open |
| `TestAChangeOfTagsNeedsNoRoomForTheSeriesThatItRenames` | Lost its mark. Its last step sends 120 series and not 80 | It took 80 series to exceed a limit of 100, since the renamed 70 counted too. Nothing is renamed now. It still requires the refusal, and all of the first 70 |
| `TestTheRelayCountsSampledLinesExactly` | Removed, with the StatsD part of the other test of the relay | The relay [no longer takes StatsD](../bugs/t927-the-relay-miscounts.md) |

## The second reader's verdict

| Test | Verdict |
|---|---|
| `TestATagIsTheSameLabelWhetherASeriesOrItsHostHasIt` | **Not agreed.** It passed at 9bd76629 and demands what is still promised, so this is a step back in the product. Its demand is unchanged, and the bug has its page and its harm. The ratio is stricter |
| `TestAChangeOfTagsNeedsNoRoomForTheSeriesThatItRenames` | Agreed. 80 series fit a limit of 100, so the old refusal would now be wrong. It still counts the first 70, and now also bounds the total |
| `TestTheRelayCountsSampledLinesExactly` | Agreed. It was marked, and tested a part of Telegraf that the relay no longer has. The relay's Graphite keeps its exact counts |
