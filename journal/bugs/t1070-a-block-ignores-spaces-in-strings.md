# T1070: a blocked query also blocks one whose strings differ by spaces

Area: Tenants, strangers and overload

## How it showed

It was noticed during the work on teams' controls. A block of `up{city="New York"}` also refused `up{city="NewYork"}`, and one of `up{a=" "}` refused `up{a=""}`.

## The cause, and the fix

All spaces were taken out of both texts before they were compared. **A user's text stays text:** those within a string now stay.

## The cost

A pattern that had a mistaken space within a string no longer matches.

## The test

`TestABlockIgnoresOnlyTheSpacesOutsideStrings`, in `internal/api/insight`.
