# A copy waited for a slow builder, though a partner had it

**Found by** reading the code, after `TestCopyFromASlowBuilderIsTakenFromAPartner` had failed once in eight while its process was stopped now and then.

**How it showed.** That didn't repeat: 90 runs with stops of 0.5 to 12 s passed, as did 18 that shared one core. It fails every time if the partner seems down when its turn comes.
So this is a cause, but is not shown to be that one's.

**Cause.** A source that seemed down was passed over. The second round then began with the slow one, and gave it two minutes.
A stall of the custodian itself could also use up the ten seconds of a sound source, with the same result.

**Fix.** Before it waits for a slow source, a custodian asks those that only seem down. The ten seconds are counted in steps, of which a stall takes one.

**Cost.** Beside a slow source, one that is truly silent now takes 5 s, or 20 s in a fleet of 100 or more.

**Test.** `TestCopyFromASlowBuilderIsTakenFromAPartnerThatSeemsDown`.
