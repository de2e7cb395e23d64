# T1493: a wholly silenced alert pages after an edit

Area: Rules and the pager

This is a part of [T1302](t1302-silences-were-off-by-the-lateness.md), and was fixed with it.

## How it showed

An outside test of the pager's fixes saw it once. `group_by` was edited during a silence. An alert that lay wholly within the silence paged at its end, both before T1302's fix, 89dd33a4, and with it.

## The cause

By reading, the new group's record did not say that the alert had been left out, so that fix did not wait for its data. With the fix undone, the page comes without an edit too.

## The test

The case "wholly silenced" of `TestAnEditDoesNotChangeWhatASilenceCovers` in `internal/ruler` failed before that fix.
