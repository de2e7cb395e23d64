# G225: an expired token still changed settings if its chunked body was not ended

Area: Tenants, strangers and overload

An outside test of ee855b38 held back the last byte of a JSON body until its token had expired, and the end of the body a little longer. `PUT /api/v1/settings` and `POST /api/v1/hosts/retire` got 200, in three runs of three. f5a61808 has it too.

## The cause

A change is judged again at the end of its body. `rest.ReadJSON` stopped at the end of the value, and so did the reader of posted alerts. Our test sent bodies with a length, whose last bytes come with their end.

## The fix

Both read on to the end.

## The test

`TestNoRouteTakesABodyThatComesAfterItsRightHasEnded` now sends a whole value in a chunk, and holds back only the end.
