# Revoking one station while another was down locked boats out

Found by the test of the operator's tools.

**How it showed.** A boat that had sailed before three more stations joined could sync at none.

**Cause.** As in [the case of one newcomer](boats-refuse-roots-after-a-station-is-revoked.md).

**Fix.** [The atlas key vouches](../one-gate.md#warrants) for the stations that remain.

**Cost.** The same.

**Test.** `TestRevoke_OfAVoucherLocksNoBoatOut`.
