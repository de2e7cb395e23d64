# G349: an import with a token that has a selector lacked the source's notes, and exited with 0

Area: Storage, backups and imports

## How it showed

An outside test of 5805f5d4 found it. `load{role="db"}` found a series with two roles at the source, and nothing in the copy.

## The cause

The route of [the notes](g142-an-import-forgets-tags-with-several-values.md) refused such a token, and any refusal was taken to mean that the source is no Tidemark. [G350](g350-an-import-fails-behind-a-proxy-that-routes-only-read.md) was the opposite guess.

## The fix

Tidemark's remote read now says that it has notes, and an import asks that first. If the notes are then refused, the samples are copied, and `import` or `export` exits with 3 and says what is left out.
The notes name other teams' metrics, so a token with a selector still does not get them. Remote read also says if there are none, so that such a copy still exits with 0. We first opened their route to such tokens for that, which two tests of narrowed reads rightly refused.

## The test

`TestOnlyRemoteReadItselfTellsWhetherASourceHasNotes`, in `internal/transfer`.
