# A deposit behind 32,768 border transactions never reached the miners

**Found by** an independent tester (a model). After a start of pawl, the deposit got 1004 although blocks were empty.

**Cause.** pawl lists the border node's mempool once per connection, and its queue of announcements dropped every hash beyond 32,768.

**Fix.** The queue holds 524,288, about twice as many as a default mempool: 200,000 minimal transactions used 228 of its 300 MB. Such a read exceeds the 32 MiB that pawl retains from that node, and would evict a deposit that the enforcing node has refused for now. So among the oldest 1,024 entries, an accepted one is evicted first.

**Cost.** Up to 16 MiB per node while its backlog is read. New announcements wait behind that backlog.

**Tests.** `every_transaction_of_a_full_border_mempool_is_requested` and `accepted_backlog_of_the_border_node_evicts_no_older_refused_transaction`.
