# A tag hid the root that it was the start of

**How it showed.** `tag 9f3a61c2` looks as if it tagged that root, but gives that name to the head. `query --root 9f3a61c2` then answered from the head of that day, and exited 0. `revert` takes its root in the same way.

**Cause.** A peer's own tag may be up to eleven hexadecimal digits, and a tag came before a prefix.

**Fix.** A tag of six or more digits is refused as ambiguous where it is used, if this peer knows another root that starts with them. The error names both.
A shorter one, such as `2025`, stays a tag: among some thousands of roots, one starts with it by chance. Shared tags could never be digits.

**Test.** `TestATagThatIsTheStartOfAnotherRootIsAmbiguous` in `internal/atlas`.

**Cost.** With 100,000 roots, one in 170 tags of six digits is refused by chance. The stations are not asked, so that a tag still works at sea.

## Attempts to break it
`tag 9f3a` still changed what those digits meant, and `tag 9f3a61c2` exited 0 and left a name that couldn't be used. A new tag is now refused if it is the start of another root that this peer knows (`TestANewTagCannotHideTheStartOfARoot`).

Two kinds of four or five digits stay tags, as they never meant a root here: a year from 1900 to 2099, and a name that was a tag before this peer knew such a root. To refuse those where they are used would take
`2025` from one in seven peers with 10,000 roots. More digits still reach that root.

**Cost.** With 10,000 roots, one new name in seven of four digits is refused by chance, and one in a hundred of five.
