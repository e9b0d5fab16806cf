# The metrics' port served profiles to anyone

Found by the check of the known list.

**How it showed.** Where a Prometheus on another machine could reach `--metrics`, so could anyone get stacks and paths, and keep a trace running.

**Cause.** Profiles and metrics shared one handler with no guard.

**Fix.** Profiles go by the rule of the API without a token: only over loopback, to the account that runs the peer, and not for another site's script.

**Cost.** To profile from another machine takes a tunnel, as by `ssh -L`.

**Test.** `TestProfilesAreOnlyForTheOperator`.
