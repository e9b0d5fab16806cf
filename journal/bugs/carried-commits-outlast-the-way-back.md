# After a way back, other boats carry commits that can never settle

**Found by** a random run of rescues.

**How it showed.** Their author had copied them onto a current root, and the boats that had swapped with it went on carrying the originals. Nothing is lost.

**Cause.** Not traced.

**Fix.** None: it is open.

**Test.** None.
