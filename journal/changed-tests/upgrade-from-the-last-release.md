# The upgrade starts from 8159ec6b

An upgrade from 0.1.0 no longer rolls, by [design](../full-stop.md), so two tests that relied on that changed. Neither had failed.

- **`TestPromises/upgrade`** starts from 8159ec6b where it started from 88d8257e. Its seed, speed, load, steps and assertions are the same.
  `TestAnUpgradeFromBeforeVersion8KeepsOlderReleasesOut` tries to roll a cluster of 88d8257e, and requires every acknowledged point. It has no load.
- **`TestTheDataFolderOfEachReleaseIsStillRead`** is now `TestTheDataFolderOfALoneNodeIsStillRead`, on the same fixture. It waits for the node to finalize by itself,
  where it ran `tidemark upgrade finalize`.

Second reading: agreed. The first test differs only in the old program, and a roll from 0.1.0 is no longer promised. The second has a fixture with the same bytes, and all its checks.
It is stricter, since the node must finalize unasked. What is lost is load during an upgrade from 0.1.0. A full stop takes no writes, and the roll that is tried by mistake is checked only by single ones.
