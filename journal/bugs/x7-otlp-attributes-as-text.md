# X7: one OTLP request of 16 kB took a node over its memory

Area: Tenants, strangers and overload

## How it showed

A list of the number 5e-324 is thirty times as long as text. One gzipped request took a node of 1,024 MiB to 1,221, and 60 clients with 2 kB each took one of 512 MiB to 1,011.

## The cause

An attribute was charged only after all of it had been spelled. The charge was for the text's length, though earlier attributes keep each of its former arrays alive. And the texts of a resource and of a point were not added together.

## The fix

Each array that such a text grows into is added to the request's size, after every element of a list. Cutting values at `max_label_bytes` would not have helped a tenant that has no such limit.

## The tests

`TestAttributesAreChargedAsTheyAreSpelled` in `intake/decode` allocated 161 MB without the fix, with room for 4. The first cases are now the slow tests `TestOneSmallOTLPRequestStaysWithinMemory` and `TestManyOTLPAttributesStayWithinMemory`. They fail on the old program, and peaked at 151 and 97 MiB on this one.

## What it cost

Attributes that are not strings count for up to five times their text while they are decoded.

## What failed first

Nothing.

## How it was attacked

One element is still spelled before it is charged, and may take 6 MB. Since [X5](x5-decoding-without-a-bound.md) only a few requests can be at that point at once.

A second reader ran both first cases again on a real node, which peaked at 152 and 87 MiB. They tried no other route.
