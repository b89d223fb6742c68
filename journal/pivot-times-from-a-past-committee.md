# A syncing signer adopted pivot times from a past committee (open)

**Found by** the simulator, in seed 102062589. A block was certified after 33.0 s of a delay of 36.1 s.

**Cause.** A signer with an empty disk was still executing a term in which one key had 110 seats. That key was honest then, and had 76 seats when it lied. Its answer alone made the block eligible for the signer (rule T5).
After all nodes had restarted, the two together attested that time to the others.

The key exceeded the bound of that past term, which the simulator's budget does not consider for attestations. A signer that adopted no times while it is behind would avoid this run. No fix has been tried.

**Test.** `open_defect_member_with_a_third_of_a_past_term_cannot_shorten_the_delay`.
