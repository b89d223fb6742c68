# Slow or silent: when a node asks a further link

A timeout does not show whether a peer withholds a body, or whether it or the node itself is slow. Asking another link ends the first case and worsens the second
([the halt](bugs/finality-halted-after-cpu-shortage.md)).

## Decision

A request to a silent link costs nothing, so the bound is on copies that can arrive, and rests on measurements that no other peer can change.

| Source of copies | Rule |
|---|---|
| A relay link that is slow itself | It waits twice its own response time, up to 30 s, for a trusted link or one that has just delivered, [if both are slow now](bugs/stale-response-time-deferred-a-link.md). |
| A link that has not answered yet | It gets no duplicate request once it has owed a block for longer than that. |
| Vote links, of which a signer has 300 | One duplicate request per 2 s among them all, of 16 KiB or one item. The link that wins one needs no turn until it delivers a copy. |
| A repeated request | An empty request goes first. Only its answer shows that the earlier one is lost. |

`FetchQueue::find_min_hedge_time` and `Link::peek_entry` hold these. Every request for a body, a layout or a transaction passes both.

## Rejected

| Option | Why |
|---|---|
| At most two or three open requests per body, from any links | Peers without stake would hold them all, and the bound of 4 s for an honest link would be lost. So a body can still be open once at each fast relay link. |
| A backoff that grows with the copies received | A peer that delivers just before the honest link would raise it. |
| The long wait behind any link | Built. Eight silent peers then delayed a miner with a round trip of 30 s by 132 blocks, against a limit of 130 in `distant_links`. |
| Evicting old holders | A vote link may be the only holder, and may need 60 s to answer. |

## The other timers

| Timer | Finding |
|---|---|
| Headers and certificates: a further link every 400 ms | With responses of 10 s, that is 25 links. The delay now doubles with each open fetch. A relay link is still overdue after 2 s, with one fetch at a time. |
| Their repeat after 1.5 s | It now waits for two response times. |
| Gossip | It has the rules above, and was never repeated. |
| Transactions that arrived for a body expired after 2 to 4 s | A body that needed two slow responses was then fetched whole. They now stay while a body is open. |
| Whole bodies from a link slower than 5 s | That asked for more bytes when they were scarce. It is now 15 s. |
| Short ids only after a high rate | Lagging miners repeat transactions at any rate. A node now also asks for them if it held most of the last body. |
| Leases | Their hedges already back off. |
