# A false height kept dials paced through a pause

Found by a reviewer (a model) that read the rule for paced dials (S16), and confirmed in the simulator.

**Cause.** Pacing ended in a stall only if no trusted peer had a later checkpoint, and one member can claim any height. Once redials were paced too, stopped members used up the rate.

**Effect.** A partition in halves lasts 90 s, only 201 seats vote, and one member in each half claims a false height. Finality then resumed after 24 s in place of 3 s with 300 signers (one seed), and after 5 to 9 s in place of 2 to 4 s with 100.

**Fix.** After 30 s without a checkpoint, the peers' heights do not matter. Links take 35 s to time out, so no partition that closes them is followed by paced dials.

**Rejected.** A threshold on the share of peers that are ahead: 99 faulty seats exceed any that a mass restart needs.

**Test.** `false_heights_do_not_slow_the_dials_after_a_partition`. My first version rewrote only `Status`, which an idle vote link does not carry, and showed nothing.
