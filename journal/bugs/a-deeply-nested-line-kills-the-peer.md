# A deeply nested line killed the peer, and nested texts filled its memory

**Found by** libraries and standards. This covers `nested-measurements-fill-a-stations-memory` too.

**How it showed.** An upload of 15 kB, which unpacks to 15 million opening brackets, ended the serving peer with a stack overflow.
Records with a million brackets in the text of `measurements` took a station past 1,300 MiB in eight counts.

**Cause.** `gjson.Valid` recurses with no bound, and Go can't recover from an overflow. `record.MaxDepth` bounded a record's values,
but 18 lines asked the library before that check, or about the JSON inside a string.

**Fix.** `record.ValidJSON` counts the depth first, with no recursion, and is the only caller of `gjson.Valid`. A line that is too deep
is refused by name. A string that is too deep is plain text. The library's other functions skip nested values in a loop, or recurse
only along the path that they are given. `encoding/json` has its own bound of 10,000, which still leaves any walk quadratic.

**Cost.** Two `strings.Count` for a text with few brackets, and one more pass for any other.

**Tests.** `TestConvert_NeverRecursesIntoDeepJSON`, with a stack of 8 MiB; `TestValidJSON`; `FuzzCheckDepth`; `TestOnlyOnePlaceValidatesWithGJSON`.
