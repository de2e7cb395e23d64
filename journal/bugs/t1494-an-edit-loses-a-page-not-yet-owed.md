# T1494: an edit loses a page that is not yet owed

Area: Rules and the pager

This is a part of [T1302](t1302-silences-were-off-by-the-lateness.md), which is open.

## How it showed

An outside test of the pager's fixes saw it once. An alert fired and ended just before a silence, and `group_by` was edited before the pager heard of that end. It never paged, either before T1302's fix, 89dd33a4, or with it.

## The cause

By reading, only a page that is already owed follows its alert through an edit. With that fix undone, the page is lost without an edit too.

## The test

The case "over before the silence" of `TestAnEditDoesNotChangeWhatASilenceCovers` in `internal/ruler` is marked as T1302. Its silence is made before the alert is listed. One that is made after that must stop the page ([T1490](t1490-a-silence-only-put-off-the-page.md)).
