# T1501: a comma in a site's label

Area: Late data

## How it showed

An outside test of the fixes found it, in 2 of 2 runs, and its control passed. The label was `site="Paris, FR"`. By reading, `hasStray` splits a site's name at every comma.

## The cause

A site's name cannot be parsed by itself. Its values may have commas, and a long name is clipped, which lost the strays too.

## The fix

The name is compared with the series' own labels, whose values say where each ends. Of a clipped name, what is left must fit. Names and formats are unchanged.

## The cost

Sites whose names differ only after the clip await each other's strays. They were one source already.

## The tests

`TestASitesLabelsMayHaveAnyValue` and `TestASiteWhoseNameIsClippedHasStrays` failed before. The finder's case passed on three real nodes.
