# What a feed lists

## The problem
A copy that is stopped inside a batch has some records as they were at a root that it never saved. The feed compared the saved root with
the newest, so it missed whatever had since gone back to how it was.

| Option | Verdict |
|---|---|
| Have the reader apply a batch atomically | The manual promises more, and many copies can't |
| Compare each root in between | They are not kept as a chain, and may be collected |
| List all that the commits in between have edited | Right, but a filter would then filter nothing |
| **List what two commits have edited, if it may ever have matched** | Chosen |

A record that one commit has edited was always as at one end, so the comparison covers it. For the others, the filter is put to every
form that they may have had: the two ends and each put, under any of the edits in any order. A record with over 64 forms is listed untested.
Such a line may have the same `before` and `after`, or neither.

A new classification moves records with no edit, so the matches at both ends are compared. After two of them, any record may have been in
the taxon meanwhile. To list them all would download the atlas unasked, so that feed is refused, and starts again.

## What it costs
A batch of several commits also reads their edits, whatever the filter. That was not measured. A feed with no root reads none, as it
would have to read the whole history. So it is for an empty copy, and one that was stopped in its first batch must be emptied.
