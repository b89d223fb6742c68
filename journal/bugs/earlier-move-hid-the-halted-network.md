# A move by an earlier release hid the halted network (K15)

**Found by** [an independent tester (a model)](rescan-omits-previous-network.md). Commit b94fd333 had moved a database with `--previous-chain`. An address that was added later never got its deposits of the halted network, and nothing said so.

**Cause.** `--previous-history` is authenticated by the database's last checkpoint on that network. That commit stored neither this nor the database's start, and the migration of release 0.4.0 dropped even the network's id. So no position stood for the network, and nothing was unscanned.

**Fix.** The migration adds an unscanned placeholder, as for the built-in chain, so the service reports it until it has a file or the operator skips it. The first start with the file needs two existing options for what the database lacks: `--pin` with the hash of the last checkpoint, and `--rescan-from` with the start. From then on the network is like any other halted one.

| Rejected | Why |
|---|---|
| Authenticate the file by the new network's anchor | The file has no signatures, so anyone can write checkpoints that end at that block. The anchor only refuses a file of the wrong length. The first fix accepted a short one, which a reviewer (a model) found (N235). |
| Start at checkpoint 1 | A database with `--start-height` would credit deposits that the exchange had booked otherwise. |

**Cost.** Each such database needs the file or one `skip`. One that release 0.4.0 has moved once more gets no placeholder, because its state equals that of a single move, but it accepts the file. After a conflict, a new database still has to follow, which gets the registry from the journal.

**Test.** `address_added_after_a_move_by_an_earlier_release_gets_its_deposits`, from the states of both releases.
