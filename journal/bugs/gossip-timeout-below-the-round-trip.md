# A miner with a round trip above 6 s mined no transaction

**Found by** simulator seeds 53000253, 53000733 and 53000829, which broke P6. In each, the only honest miner was 3 to 5 s away, and no transaction was pushed whole. The chain advanced with empty blocks.

**Cause.** The [queue of missing data](../fetch-queue.md) abandons a request for gossip after 6 s plus two response times, and drops its late response. Only an accepted response measures that time.
A link that was asked for no block therefore never learned its round trip, and every response came too late. No release has this bug.

**Fix.** The timeout backs off: it grows by twice the age of the abandoned request, until a response arrives. Other links are not delayed, since they ask after the hedge delay.
Keeping abandoned requests in order to time their responses would need a second bounded table.

**Test.** `gossip_arrives_over_a_link_whose_round_trip_exceeds_the_first_timeout` fails without the fix.
