# A root held only some parts of an import

**Found by** the tests of the clients, at `d98252e2`.

**How it showed.** A boat with 1,500 pending writers handed over in several calls, and a fresh root had 91,104 of an import's 100,000 rows.

**Cause.** Instalments were cut by size alone, and each is settled by itself.

**Fix.** `history.WholeInstalments` keeps a command's parts together, for a boat's calls and a station's inbox. A description has no header, so parts
are known by their shape, which errs only towards keeping more together. A command whose descriptions pass 32 MiB is still cut, as no call would take
it: that is some 280 parts beside 1,500 pending writers. So is a rescue of many commands.

**Test.** `TestWholeInstalments`.
