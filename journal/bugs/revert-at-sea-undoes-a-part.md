# A revert at sea undid only a part

**Found by** the list of known bugs.

**How it showed.** One of an import's two records was not aboard. `revert` undid the other and exited 0, and the next sync settled the half.

**Cause.** It committed what it could reach, and nothing remembered the rest.

**Fix.** It undoes nothing then, and exits 3. The cost is that such a commit waits whole for port. A row that was added at sea and edited
since is still listed and left, as it would be in port.

**Test.** `TestRevertAtSea/corrected_row_waits_for_port`, which had pinned the half. The oracle now rejects any such part.
