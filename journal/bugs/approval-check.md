# A false `Approval` failure in the simulator

Seed 3086736 failed with "no quorum approved the change at height 9". The checker was wrong; the protocol is unchanged.

`check_signer_policies` assumed that `final_checkpoint` described `final_height`. But `query_status` also raises `final_height`,
and later `Finalized` events for that height were then skipped. The check missed heights 7 and 8 (term 3) and counted the seats of
term 2, in which node 0, which does not approve, held 212 of 300. In term 3 node 0 has no seat, and the approving nodes hold 271.

The check now keeps its own height and sees every `Finalized` event, so it also covers the heights that it used to skip. If events
are missing, it still checks that time does not decrease, and checks a quorum wherever the committee that decided is known.
