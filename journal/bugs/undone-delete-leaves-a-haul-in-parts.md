# An undone delete left a haul in parts

**Found by** the known list.

**How it showed.** A record came back under the station that its haul had left. A search by either station gave a part,
with exit 0.

**Cause.** As for [a moved haul](moved-haul-is-found-in-part.md).

**Fix.** The same: those searches exit 3 until the haul has one parent.

**Test.** `TestASplitHaulIsFoundWhenItIsRead`.
