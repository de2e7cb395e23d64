# W45: a second gap replaces the first, and a reader with an offset of days pages for that

**This bug is open.**

## How it shows

A recording rule was set aside for a while, and again 25 hours later. An alert that read it with an offset of 27 hours paged when it came to the first hole. A range without an offset is safe, since it covers the second hole for longer than the first.

## The cause

A rule's state has room for one gap. Within a day a second extends the first, and after that it replaces it.

## The test

`TestAHoleIsRememberedThoughAnotherFollowsADayLater`, in `internal/ruler/rules`. The simulated world of `ruler` showed the page itself, but takes over a minute for those 27 hours.

## Why it is open

No fix has been built. Always to extend the gap would end the false page. But then every later hole would blind a reader with an offset of a week for that whole week, where it is now blind for as long as the hole lasted.

The catalog keeps gaps since [W44's fix](bug-w44-a-gap-is-forgotten.md). A group's leader could hand it each gap that has ended, and extend a gap only until the catalog has it.
That needs the catalog's gaps to expire first, or a tenant that is often at `max_series` would fill its bound with them.
