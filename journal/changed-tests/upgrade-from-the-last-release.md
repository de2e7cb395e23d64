# The upgrade starts from 8159ec6b

An upgrade from 0.1.0 no longer rolls, by [design](../full-stop.md), so two tests that relied on that changed. Neither had failed.

- **`TestPromises/upgrade`** starts from 8159ec6b where it started from 88d8257e. Its seed, speed, load, steps and assertions are the same.
  `TestAnUpgradeFromBeforeVersion8KeepsOlderReleasesOut` tries to roll a cluster of 88d8257e, and requires every acknowledged point. It has no load.
- **`TestTheDataFolderOfEachReleaseIsStillRead`** is now `TestTheDataFolderOfALoneNodeIsStillRead`, on the same fixture. It waits for the node to finalize by itself,
  where it ran `tidemark upgrade finalize`.

Second reading: pending.
