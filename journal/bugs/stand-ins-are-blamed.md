# The sequencer blamed stand-ins that had finished

**Found by** the stress tests: after a split and a wipe, the sequencer blamed three sound stations in turn for having stopped.

**Cause.** A published epoch heard reports only while it was making lost segments again. If a builder came back first, its stand-in's result was dropped, and that share stayed open.
When the builder was then wiped, the epoch waited for a report that had long been sent, blamed the stand-in, and gave the work to the next.

**Fix.** Every epoch in flight gets its reports. Published ones are found by name, so a report still looks through no list of them.

**Test.** The sequencer's scenario `returning-builder`. The run that first showed it was not repeated.
