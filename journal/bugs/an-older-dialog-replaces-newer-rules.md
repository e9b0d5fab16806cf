# An older dialog silently replaced newer rules

**Found by** the tests of the page.

**How it showed.** Rules was open in two tabs. One committed a species' protection, and the other's commit then took it away. The
dialog also took rules on a peer that could not commit them, and Escape dropped what had been typed.

**Cause.** A write of the rules didn't say which edition it was made from, and a read didn't say whether the peer has the atlas key.

**Fix.** The page sends `replaces`, which is compared with the rules at a fresh root. In Go that is `DB.ReplaceRules`. A write without it
still replaces whatever is in force, as `tidewater rules FILE` does. Escape is refused while there are changes.

**Test.** The last two in `web/test/rules.test.js`.
