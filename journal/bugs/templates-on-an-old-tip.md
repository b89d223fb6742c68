# Miners got templates on an old tip after a start

**Found by** an independent tester (a model). With a first peer that answered after 3 s, templates were 200 blocks below the checkpoint.

**Cause.** pawl became the node's peer as soon as it had no unexecuted certificate, which is also true before any peer has answered. It then stayed the peer for the whole session.

**Fix.** Rule B19. Admission needs a lease, and ends when a certificate names a block that the mirror lacks.
Requiring a lease without a limit would stop mining when two thirds of the seats are down, which promise P3 forbids. So from 30 s after the start it suffices that no trusted peer claims a later checkpoint.

**Cost.** A miner's pawl that starts without a lease serves no template for 30 s.

**Test.** `miners_get_no_template_before_the_first_peer_answers`.
