# `Can stop yes`, and the stop paused finality

> Replaced by [One readiness decision](../readiness.md).

Two independent testers (models) found three cases. A syncing signer said yes, because it had no seat in an outdated committee. A signer that caught up credited old certificates to the new link of a member that had restarted. A member that hung counted for 10 to 12 s.

## Cause

The answer was inferred from the last eight certificates, which say who voted, not who can. It also ignored the next term, and was always yes for a standby or a key without seats.

## Fix

Members send heartbeats that say whether they can vote (rule A20). `can_stop` needs a quorum of the others in each of the two known terms in which the key has seats, and a node that is `advancing` or `waiting`. A standby follows the same rule.

Another tester (a model) showed that the answer still ignored the next term until its draw, in the middle of the current one. Until then it now uses the shares of that term's stake table, which can differ from the seats by the draw's rounding.
A key that joins sends no heartbeats before its draw. A fifth signer therefore makes four equal members say no for half a term; counting it without evidence could precede a pause.

A heartbeat is a `Ping` with a value that no clock reaches, so 0.3.0 decodes it and the wire version stays 3. A member that sends none counts by its signatures, but only by those that are provably younger than its link, and only for as long as a heartbeat would.

Probing on a status request was rejected: the first answer, and each scrape, would have no evidence yet.

## Cost

A member sends one frame to each other member per interval, and receives at most 32 a second from one committee. A hang is noticed after 3 s, or up to 12 s for a member with one seat. On a chain with minutes between blocks, members on 0.3.0 mostly do not count.

## Tests

In `crates/lab/simulator/tests/status.rs`: `member_whose_process_or_disk_hangs_stops_counting`, `certificates_from_before_the_restart_of_a_member_do_not_count`, `signer_cannot_stop_for_lack_of_a_seat_in_an_outdated_or_ending_term`, `members_count_between_checkpoints_unless_they_cast_only_sign` and `member_without_heartbeats_counts_while_it_signs`. The attacker of `forged_pongs.rs` now skips heartbeats, which it took for pings to all of its members.
