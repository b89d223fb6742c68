# Reserved handshakes, links and buffers

Replaces "What remains" of [bugs/dial-flood-evicts-miner.md](bugs/dial-flood-evicts-miner.md).

## Problem

The engine never evicted a member's link, but the transport below it knew no members. So sockets from 512 addresses evicted a member's TLS handshake, and unread responses to 32 other links closed its link.
An unstaked miner had no means to differ from a flood, and an evicted peer redialed at once, so 40 peers of a node with 36 slots evicted each other without end. Three tests of open defects showed this.

**Invariant.** No number of other peers takes the handshakes, link slots or buffers of a member or a configured peer (rule S21).

## Design

The gadget hands the host a list of reserved peers whenever the members' records change. The transport classifies its links from that list only when it reaches a limit, so a link has no flag that could be stale.

| Choice | Alternative | Why |
|---|---|---|
| A miner is configured by IP address | By node id | A miner's node id is new at each start, and a node id is unknown until the handshake has been paid for. |
| Four connections per reserved peer | No limit | A faulty member can put any address in its record, and would then own every slot. |
| A limit on the rate of handshakes | Only on their number | They run on the thread that sends votes. At an estimated 0.2 ms each, 5,000 replayed `ClientHello`s a second, or 15 Mbit/s, saturate it (calculated). |
| A header in `Hello`, ranked by its timestamp | A set of the headers seen | It needs no memory, and a stock of headers that were mined in advance expires. One open link holds a header, so a replayed one takes one slot. |
| | A client puzzle | A botnet has more CPUs than a miner. |
| An evicted peer backs off and draws another member | A minimum tenure for every link | An attacker that renews each link before its tenure ends would hold all slots with 15 dials a second. |
| A new link never replaces one of its own source | | A source gains nothing by that. The cost: a peer that shares an address with an attacker needs a reservation or a header. |

In the engine's deterministic tests, the miner under 1,000 dials a second from 65,536 addresses now has a checkpoint within 30 s on all 8 seeds, without configuration.
With 20 followers of a signer with 9 slots, the dials in 100 s fell from 4,400 to under 50. 576 links that reconnect after each batch of transactions got 318 s of verification in 300 s, and now get under 165.

The header is not bound to the miner's node id. An attacker that is the miner's peer can show it first, and only `network.reserved_addresses` excludes that. Beside a Bitcoin-family chain a `Hello` has no header: a miner has a new one only every few minutes.

## The directory

Above 2,048 staked keys, nodes hold the records of different non-members, so their digests never matched and repair never ended. The digest and the repair now cover only members.
Other records still spread by gossip. One that was missed is repaired when its key is drawn, which is before its term starts.
