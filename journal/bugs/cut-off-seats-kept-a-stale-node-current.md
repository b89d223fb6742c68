# Faulty seats and cut-off honest ones kept a stale node current (K71, N133)

A known limit of [signed leases](../signed-leases.md), which simulator seed 520001941 also showed. 20 faulty seats voted with the majority, and attested an old height to 80 honest ones that were cut off. Those stayed current without end, and the two previous committees could renew such a lease.

**Cause.** 100 seats meet every quorum, but not in an honest member.

**Fix.** [A lease needs 199 seats](../quorum-leases.md), and a proof below the height that the node had at its nonce is refused. The simulator's checker now applies the full bound in runs with faulty keys.

**Tests.** `faulty_seats_and_cut_off_honest_ones_keep_no_stale_node_current`, `previous_committee_renews_no_lease` and `member_signs_no_root_without_the_tag`.

**N133** was that relays answered 1001 for 1.5 s while 19 of 30 signers hung. The other 110 seats now give no lease, so that is the documented behavior of a pause. `group_keeps_its_leases_with_200_seats_and_loses_them_with_190` tests the new boundary.
